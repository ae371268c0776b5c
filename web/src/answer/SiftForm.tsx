// The fields that search, sort and group the events of an answer.

import { type FormEvent, useRef } from "react";
import { adjust, type Settings, useAddress } from "../address";
import type { Side } from "../api/client";
import { Choice, MatchChoice } from "../parts/Choice";
import { filterIn } from "../recording/filter";

const ORDERS = ["earliest", "latest", "bytes"] as const;
const GROUPINGS = ["none", "word", "channel", "minute", "peer", "port", "field"] as const;
const FRAMINGS = ["unknown", "http", "lines", "custom"] as const;
/** The fields that decide which groups there are. */
const GROUPING_FIELDS = ["field", "requests", "replies"];

const framingIn = ({ framing }: Settings) => FRAMINGS.find((one) => one === framing) ?? "unknown";
const orderIn = ({ order }: Settings) => ORDERS.find((one) => one === order) ?? "earliest";
const groupingIn = ({ group }: Settings) => GROUPINGS.find((one) => one === group) ?? "none";

/** The parameters that say how to group. */
function groupsIn(settings: Settings) {
  const [group, framing] = [groupingIn(settings), framingIn(settings)];
  const { field, requests, replies } = settings;
  if (group === "none" || (group === "field" && !field)) return {};
  if (group !== "field") return { group };
  if (framing === "http" || framing === "lines") return { group, field, framing };
  return {
    group,
    field,
    ...(framing === "custom" && requests && replies && { requests, replies }),
  };
}

/** The parameters that the fields stand for. */
export function siftingIn(settings: Settings) {
  const crossings = !!settings.crossings || undefined;
  const ungrouped = { ...filterIn(settings), order: orderIn(settings), crossings };
  return { ungrouped, grouping: groupsIn(settings) };
}

export function SiftForm({ side }: { side: Side }) {
  const [{ settings }, form] = [useAddress(), useRef<HTMLFormElement>(null)];
  const apply = (changes?: Settings) => {
    const typed = Object.fromEntries(new FormData(form.current ?? undefined)) as Settings;
    const isRegrouped = GROUPING_FIELDS.some(
      (name) => name in typed && typed[name] !== (settings[name] ?? ""),
    );
    adjust({ ...typed, after: "", ...(isRegrouped && { within: "" }), ...changes });
  };
  const search = (event: FormEvent) => {
    event.preventDefault();
    apply();
  };
  const input = (name: string) => ({ name, defaultValue: settings[name], spellCheck: false });
  return (
    <form className="search row" aria-label="Search" ref={form} onSubmit={search}>
      <input
        key={`text ${settings.text}`}
        {...input("text")}
        className="grows"
        aria-label="Text"
        placeholder={`Text in the ${side}s of this answer`}
      />
      <MatchChoice value={settings.match} onChange={(match) => apply({ match })} />
      <input
        key={`peer ${settings.peer}`}
        {...input("peer")}
        size={9}
        aria-label="Peer"
        placeholder="Any peer"
      />
      <span className="dim">First</span>
      <Choice
        label="Order"
        options={ORDERS}
        value={orderIn(settings)}
        onChange={(order) => apply({ order })}
      />
      <span className="dim">Group by</span>
      <Choice
        label="Group by"
        options={GROUPINGS}
        value={groupingIn(settings)}
        onChange={(group) => apply({ group, within: "" })}
      />
      {groupingIn(settings) === "field" && (
        <input
          key={`field ${settings.field}`}
          {...input("field")}
          aria-label="Field"
          placeholder="customer=(\w+)"
          title="A regular expression. Its first group names each message's value."
        />
      )}
      {groupingIn(settings) === "field" && (
        <>
          <span
            className="dim"
            title="Unless it is known, an event gets every value that it could have."
          >
            Framing
          </span>
          <Choice
            label="Framing"
            options={FRAMINGS}
            value={framingIn(settings)}
            onChange={(framing) => apply({ framing, within: "" })}
          />
          {framingIn(settings) === "custom" &&
            ["requests", "replies"].map((name) => (
              <input
                key={`${name} ${settings[name]}`}
                {...input(name)}
                aria-label={`First line of ${name}`}
                placeholder={`First line of ${name}`}
                title="A regular expression. A message begins at each line that it matches."
              />
            ))}
        </>
      )}
      {/* Enter submits a form of several fields only if it has such a button. */}
      <button type="submit" hidden />
    </form>
  );
}
