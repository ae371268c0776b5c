// Every group of one side of an answer. A click on a group lists its events.

import { useState } from "react";
import { amended, go } from "../address";
import type { Schemas, Side } from "../api/client";
import { Choice } from "../parts/Choice";
import { counted, digits } from "../words";

const FIRST_SHOWN = 500;
/** The server's name for the events that come after it has run out of room for groups. */
const OTHERS = "(others)";
const NOUNS: Record<string, string> = { word: "first word", field: "value" };
const byName = new Intl.Collator("en-US", { numeric: true });

type Props = {
  groups: Schemas["EventGroup"][];
  grouping: Schemas["Grouping"];
  side: Side;
  chosen?: string;
};

export function Groups({ groups, grouping, side, chosen }: Props) {
  const [order, setOrder] = useState(grouping === "minute" ? "in order" : "largest first");
  const [shown, setShown] = useState(FIRST_SHOWN);
  const sorted =
    order === "in order"
      ? groups.toSorted((one, other) => byName.compare(one.name, other.name))
      : groups;
  const named = groups.filter(({ name }) => name !== OTHERS).length;
  const canList = (name: string) => grouping !== "field" || name !== OTHERS;
  return (
    <section className="panel column" aria-label="Groups">
      <div className="column-head row">
        <h2 className="grows">
          {named < groups.length && "More than "}
          {counted(named, NOUNS[grouping] ?? grouping)}
        </h2>
        <Choice
          label="Order of groups"
          options={["largest first", "in order"]}
          value={order}
          onChange={setOrder}
        />
      </div>
      <div className="scrolls">
        <table className="events">
          <tbody>
            {sorted.slice(0, shown).map(({ name, events, first, recording_name }) => (
              <tr
                key={name}
                aria-current={name === chosen}
                onClick={() =>
                  canList(name) && go(amended({ within: name === chosen ? "" : name, after: "" }))
                }
              >
                <td className="number">{digits(events)}</td>
                <td>
                  <button type="button" className="quiet" disabled={!canList(name)}>
                    {name}
                  </button>
                </td>
                <td className="dim">
                  the first is {side} {first}
                  {recording_name && ` of ${recording_name}`}
                </td>
              </tr>
            ))}
          </tbody>
        </table>
        {groups.length > shown && (
          <button type="button" className="more" onClick={() => setShown(groups.length)}>
            Show the other {digits(groups.length - shown)}
          </button>
        )}
      </div>
    </section>
  );
}
