// Which bytes of a page of an answer are tied to which.

import type { Excerpt, Schemas, Side } from "../api/client";
import { type Offsets, overlaps } from "../bytes/selection";

export type Page = Schemas["AnswerPage"];
type Stretch = Schemas["Stretch"];

/** Some bytes of the excerpt that is at `excerpt` in its side's list. */
export type Spot = { side: Side; excerpt: number; offsets: Offsets };

export const excerptsOf = (page: Page, side: Side) =>
  side === "input" ? page.inputs : page.outputs;

export const opposite = (side: Side): Side => (side === "input" ? "output" : "input");

const touches = ({ excerpt, offsets }: Spot, stretch: Stretch) =>
  stretch.excerpt === excerpt && overlaps(offsets, [stretch.first, stretch.last]);

export const tiesAt = (page: Page, spot: Spot) =>
  page.ties.filter((tie) =>
    spot.side === "output"
      ? touches(spot, tie.sink)
      : tie.sources.some((one) => touches(spot, one)),
  );

/** For each excerpt of the other side, the bytes that are tied to a spot, in order and apart. */
export function tiedTo(page: Page, spot: Spot): Map<number, Offsets[]> {
  const ends = tiesAt(page, spot).flatMap((tie) =>
    spot.side === "output" ? tie.sources : [tie.sink],
  );
  const tied = new Map<number, Offsets[]>();
  for (const { excerpt, first, last } of ends.sort((one, other) => one.first - other.first)) {
    const ranges = tied.get(excerpt) ?? [];
    const latest = ranges.at(-1);
    if (latest && first <= latest[1] + 1) latest[1] = Math.max(latest[1], last);
    else ranges.push([first, last]);
    tied.set(excerpt, ranges);
  }
  return tied;
}

/** The positions of an input byte and an output byte that are tied, with an end in every spot. */
export function pairThrough(
  page: Page,
  spots: Spot[],
): [input: bigint, output: bigint] | undefined {
  const end = (side: Side, stretch: Stretch) => {
    const own = spots.filter((spot) => spot.side === side);
    if (!own.every((spot) => touches(spot, stretch))) return undefined;
    const { position } = excerptsOf(page, side)[stretch.excerpt] as Excerpt;
    return BigInt(position) + BigInt(Math.max(stretch.first, own[0]?.offsets[0] ?? 0));
  };
  const needsInput = spots.some((spot) => spot.side === "input");
  for (const { sink, sources, first_source } of page.ties) {
    const output = end("output", sink);
    if (output === undefined) continue;
    const input = sources.map((source) => end("input", source)).find((one) => one !== undefined);
    if (input !== undefined || !needsInput) return [input ?? BigInt(first_source), output];
  }
  return undefined;
}

/** Where the inputs must turn to, if these bytes of an output have sources but none on this page. */
export function sourceElsewhere(page: Page, spot: Spot): string | undefined {
  const ties = tiesAt(page, spot);
  return ties.some((tie) => tie.sources.length) ? undefined : ties[0]?.first_source;
}
