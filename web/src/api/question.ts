// A query as in docs/spec/machine.md, section 3, and how to say it in words.

import { channelName, moment, span } from "../words";
import type { Excerpt, QueryStatus, Side } from "./client";

export const POLICIES = ["copy", "data", "table", "index"] as const;
export type Policy = (typeof POLICIES)[number];

type Bounds = [first: string, last: string];
export type Term = { events?: Bounds; channels?: Bounds; time?: Bounds; bytes?: Bounds };
export type Question = {
  sources: Term[];
  sinks: Term[];
  policy: Policy;
  grain: "byte" | "event";
};

export const UNBOUNDED = "18446744073709551615";
const EVERYTHING: Question = { sources: [{}], sinks: [{}], policy: "data", grain: "byte" };

export const questionOf = (status: QueryStatus): Question => ({ ...EVERYTHING, ...status.query });

export const selectorOf = (side: Side) => (side === "input" ? "sources" : "sinks");

/** Where these bytes of an output came from, or what these bytes of an input touched. */
export function aboutBytes(event: Excerpt, ranges: number[][], policy: Policy): Question {
  const terms = ranges.map(
    ([first, last]): Term => ({
      events: [event.number, event.number],
      bytes: first === 0 && last === event.length - 1 ? undefined : [`${first}`, `${last}`],
    }),
  );
  return { ...EVERYTHING, [selectorOf(event.side)]: terms, policy };
}

/** The same for all the events of one side that fit a term. */
export const aboutEvents = (side: Side, term: Term, policy: Policy): Question => ({
  ...EVERYTHING,
  [selectorOf(side)]: [term],
  policy,
  grain: "event",
});

export const isEverything = (terms: Term[]) => terms.some((term) => !Object.keys(term).length);

export function sentence({ sources, sinks }: Question): string {
  const [inputs, outputs] = [selection("input", sources), selection("output", sinks)];
  if (isEverything(sources) && isEverything(sinks)) return "Which inputs influenced each output?";
  if (isEverything(sources)) return `Where did ${outputs} come from?`;
  if (isEverything(sinks)) return `What did ${inputs} touch?`;
  return `How did ${inputs} influence ${outputs}?`;
}

function selection(side: Side, terms: Term[]): string {
  const [term, ...others] = terms;
  if (!term) return `no ${side}`;
  const rest = (one: Term) => JSON.stringify({ ...one, bytes: undefined });
  if (others.some((other) => rest(other) !== rest(term))) {
    return `${terms.length} sets of ${side}s`;
  }
  const { events, channels, time, bytes } = term;
  const isSingle = events !== undefined && events[0] === events[1];
  return [
    bytes && (others.length ? `${terms.length} parts of` : bytesOf(bytes)),
    events ? `${side}${isSingle ? "" : "s"} ${span(...events)}` : `the ${side}s`,
    channels && `on ${channelName(Number(channels[0]), Number(channels[1]))}`,
    time && time[0] !== "0" && `from ${moment(time[0], "seconds")}`,
    time && time[1] !== UNBOUNDED && `until ${moment(time[1], "seconds")}`,
  ]
    .filter(Boolean)
    .join(" ");
}

const bytesOf = ([first, last]: Bounds) =>
  `byte${first === last ? "" : "s"} ${span(first, last)} of`;
