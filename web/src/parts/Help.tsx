import type { Ref } from "react";

const KEYS = [
  ["/", "Search the events"],
  ["j k", "Next or previous event"],
  ["w b", "Select the next or previous word"],
  ["h l", "Select the next or previous byte"],
  ["H L", "Shrink or extend the selection"],
  ["a", "Ask where it came from, or what it touched"],
  ["p", "Show the path, in an answer"],
  ["Esc", "Close the path, or drop the selection"],
  ["+ - 0", "Zoom the timeline in, out, or all the way out"],
  ["[ ]", "Move the timeline back or on"],
  ["x", "Switch between text and hex"],
  ["y", "Copy this view's link"],
  ["1 2 3 4 5", "Recordings, queries, cluster, search, watches"],
  ["?", "Show this list"],
] as const;

export const Help = ({ ref }: { ref: Ref<HTMLDialogElement> }) => (
  <dialog ref={ref} className="panel help" aria-label="Keys">
    <dl>
      {KEYS.map(([keys, meaning]) => (
        <div key={keys}>
          <dt>
            {keys.split(" ").map((key) => (
              <kbd key={key}>{key}</kbd>
            ))}
          </dt>
          <dd>{meaning}</dd>
        </div>
      ))}
    </dl>
    <form method="dialog">
      <button type="submit">Close</button>
    </form>
  </dialog>
);
