// A query as in docs/spec/machine.md, section 3, and docs/spec/questions.md, and how to say it in words.

import { type Clock, channelName, digits, span } from "../words";
import type { Excerpt, QueryStatus, Side } from "./client";

export const POLICIES = ["copy", "data", "table", "index"] as const;
export type Policy = (typeof POLICIES)[number];

type Bounds = [first: string, last: string];
export type Term = { events?: Bounds; channels?: Bounds; time?: Bounds; bytes?: Bounds };
export type Question = {
  sources: Term[];
  /** A query has exactly one of these three. */
  sinks?: Term[];
  state?: { at?: string; registers?: Bounds[]; memory?: Bounds[] };
  branches?: Bounds;
  policy: Policy;
  grain: "byte" | "event";
  /** Asks only which inputs and outputs take part. */
  ends?: boolean;
};

export const UNBOUNDED = "18446744073709551615";
const EVERYTHING: Question = { sources: [{}], sinks: [{}], policy: "data", grain: "byte" };

/** A query that names no policy means `data`. The page always names one. */
export const USUAL_POLICY: Policy = "table";
/** The most instructions that a question about branches may cover. */
export const BRANCH_INSTRUCTIONS_MAX = 2n ** 26n;

/** A node writes every key of a query, and only one of `sinks`, `state` and `branches`. */
export const questionOf = (status: QueryStatus) => status.query as Question;

export const aboutState = (state: Question["state"], policy: Policy): Question => ({
  sources: [{}],
  state,
  policy,
  grain: "byte",
});

export const aboutBranches = (
  branches: Bounds,
  policy: Policy,
  sources: Term[] = [{}],
): Question => ({
  sources,
  branches,
  policy,
  grain: "event",
});

/** As much of the range from `first` to `wanted` as one question about branches may cover. */
export function branchesFrom(first: bigint, wanted = BigInt(UNBOUNDED)): Bounds {
  const furthest = first + BRANCH_INSTRUCTIONS_MAX - 1n;
  return [`${first}`, `${wanted < furthest ? wanted : furthest}`];
}

/** The number of the one event that these terms are about, if there is just one. */
export function onlyEvent(terms: Term[] = []): string | undefined {
  const number = terms[0]?.events?.[0];
  return terms.every(({ events }) => events?.every((end) => end === number)) ? number : undefined;
}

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

export function sentence({ sources, sinks = [], state, branches }: Question, clock: Clock): string {
  if (branches) {
    const range = `instructions ${span(digits(branches[0]), digits(branches[1]))}`;
    return isEverything(sources)
      ? `What did the decisions in ${range} read?`
      : `Which decisions in ${range} read ${selection("input", sources, clock)}?`;
  }
  if (state) {
    const what = state.memory?.length ? "this memory" : "these registers";
    const when = state.at ? `after ${digits(state.at)} instructions` : "at the end";
    return `Where did ${what} come from, ${when}?`;
  }
  const [inputs, outputs] = [selection("input", sources, clock), selection("output", sinks, clock)];
  if (isEverything(sources) && isEverything(sinks)) return "Which inputs influenced each output?";
  if (isEverything(sources)) return `Where did ${outputs} come from?`;
  if (isEverything(sinks)) return `What did ${inputs} touch?`;
  return `How did ${inputs} influence ${outputs}?`;
}

function selection(side: Side, terms: Term[], clock: Clock): string {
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
    time && time[0] !== "0" && `from ${clock.from(time[0])}`,
    time && time[1] !== UNBOUNDED && `until ${clock.to(time[1])}`,
  ]
    .filter(Boolean)
    .join(" ");
}

const bytesOf = ([first, last]: Bounds) =>
  `byte${first === last ? "" : "s"} ${span(first, last)} of`;
