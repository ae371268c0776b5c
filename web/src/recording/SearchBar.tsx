import { type FormEvent, useEffect, useRef, useState } from "react";
import { amended, go, type Settings, useAddress, whole } from "../address";
import { useKeys } from "../keys";
import { Choice } from "../parts/Choice";
import type { Times } from "../parts/time";
import { day, moment, readTime } from "../words";
import { channelsIn, sideIn } from "./filter";

export function SearchBar({ all }: { all: Times }) {
  const { settings } = useAddress();
  const textField = useRef<HTMLInputElement>(null);
  const spell = (time?: string) => {
    if (!time) return time;
    const [read, short] = [readTime(moment(time), all), moment(time).replace(/\.000$/, "")];
    return typeof read === "bigint" && day(read) === day(time) ? short : `${day(time)} ${short}`;
  };
  const { text = "", channel = "" } = settings;
  const [from = "", to = ""] = [spell(whole(settings.from)), spell(whole(settings.to))];
  const [draft, setDraft] = useState({ text, channel, from, to });
  const [mistake, setMistake] = useState<string>();
  useEffect(() => setDraft({ text, channel, from, to }), [text, channel, from, to]);
  useKeys({ "/": () => textField.current?.select() });

  const search = (side?: string) => {
    const wanted = check(draft, all);
    setMistake(typeof wanted === "string" ? wanted : undefined);
    if (typeof wanted === "string") return;
    go(amended({ ...wanted, side }));
    // The keys for the list work only outside a field.
    (document.activeElement as HTMLElement | null)?.blur();
  };
  const submit = (event: FormEvent) => {
    event.preventDefault();
    search(settings.side);
  };
  const field = (name: keyof typeof draft) => ({
    name,
    value: draft[name],
    spellCheck: false,
    autoComplete: "off",
    onChange: ({ target }: { target: HTMLInputElement }) =>
      setDraft({ ...draft, [name]: target.value }),
  });
  const side = sideIn(settings.side);
  return (
    <form className="search row" aria-label="Search" onSubmit={submit}>
      <input
        {...field("text")}
        ref={textField}
        className="grows"
        aria-label="Text"
        placeholder="Text in an event, such as a shipment number or \x00\xff"
      />
      <Choice
        label="Side"
        options={["both", "inputs", "outputs"]}
        value={side ? `${side}s` : "both"}
        onChange={(choice) => search(sideIn(choice.slice(0, -1)))}
      />
      <label title="A number, a range such as 7-9, clock or random">
        Channel <input {...field("channel")} size={7} placeholder="any" />
      </label>
      <label>
        From <input {...field("from")} size={12} placeholder={moment(all.from, "minutes")} />
      </label>
      <label>
        To <input {...field("to")} size={12} placeholder={moment(all.to, "minutes")} />
      </label>
      <button type="submit">Search</button>
      {mistake && (
        <p className="invalid" role="alert">
          {mistake}
        </p>
      )}
    </form>
  );
}

/** The settings that the fields stand for, or what is wrong with them. */
function check(
  draft: Record<"text" | "channel" | "from" | "to", string>,
  all: Times,
): Settings | string {
  const [from, to] = [readTime(draft.from, all), readTime(draft.to, all)];
  if (from === "ambiguous" || to === "ambiguous") {
    return `The run has that time on several days, from ${day(all.from)} to ${day(all.to)}. Write the day before it.`;
  }
  if ((draft.from && from === undefined) || (draft.to && to === undefined)) {
    return "Write a time as 11:45, 11:45:00.137 or 2026-03-02 11:45, in UTC.";
  }
  if ((from ?? all.from) > (to ?? all.to)) {
    return `No time is left to search. The run goes from ${moment(all.from)} to ${moment(all.to)}.`;
  }
  if (draft.channel && !channelsIn(draft.channel)) {
    return "Write a channel as 7, 7-9, clock or random.";
  }
  return { ...draft, from: from?.toString(), to: to?.toString() };
}
