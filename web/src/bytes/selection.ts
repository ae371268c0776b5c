// Bytes of an event, and choosing some of them. All offsets count from the event's start.

import type { Excerpt } from "../api/client";
import { span } from "../words";

export type Offsets = [first: number, last: number];

export const bytesOf = ({ hex }: Excerpt) =>
  Array.from({ length: hex.length / 2 }, (_, at) =>
    Number.parseInt(hex.slice(2 * at, 2 * at + 2), 16),
  );

export const shown = ({ offset, hex }: Excerpt): Offsets => [offset, offset + hex.length / 2 - 1];

export const markedOf = (excerpt: Excerpt) => excerpt.marked as Offsets[];

export const keyOf = ({ side, number }: Excerpt) => `${side}-${number}`;

export const overlaps = (one: Offsets, other: Offsets) => one[0] <= other[1] && other[0] <= one[1];

export function offsetsIn(setting?: [string, string]): Offsets | undefined {
  const [first, last] = [Number(setting?.[0]), Number(setting?.[1])];
  return first <= last ? [first, last] : undefined;
}

export const describe = ([first, last]: Offsets) =>
  `byte${first === last ? "" : "s"} ${span(first, last)}`;

export const hexOf = (byte: number) => byte.toString(16).padStart(2, "0");

export const isPrintable = (byte: number) => byte >= 0x20 && byte < 0x7f;

const ESCAPES: Record<number, string> = { 9: "\\t", 10: "\\n", 13: "\\r" };

/** Only plain ASCII is shown as itself, so a guest cannot hide bytes or reorder them on screen. */
export const glyphOf = (byte: number) =>
  isPrintable(byte) ? String.fromCharCode(byte) : (ESCAPES[byte] ?? `\\x${hexOf(byte)}`);

/** The runs of letters and digits, such as a shipment's number or an amount. */
export function wordsOf(excerpt: Excerpt): Offsets[] {
  const words = String.fromCharCode(...bytesOf(excerpt)).matchAll(/\w+(?:[-.]\w+)*/g);
  return Array.from(words, ({ 0: word, index }) => {
    const first = excerpt.offset + index;
    return [first, first + word.length - 1];
  });
}

/** The keys that move a selection within an excerpt. */
export function selectionKeys(
  excerpt: Excerpt,
  selection: Offsets | undefined,
  select: (offsets: Offsets) => void,
) {
  const [start, end] = shown(excerpt);
  const [first, last] = selection ?? [end + 1, start - 1];
  const single = (at: number) => start <= at && at <= end && select([at, at]);
  const word = (found?: Offsets) => found && select(found);
  return {
    w: () => word(wordsOf(excerpt).find((one) => one[0] > last)),
    b: () => word(wordsOf(excerpt).findLast((one) => one[1] < first)),
    h: () => single(first - 1),
    l: () => single(last + 1),
    H: () => first < last && select([first, last - 1]),
    L: () => first <= last && last < end && select([first, last + 1]),
  };
}
