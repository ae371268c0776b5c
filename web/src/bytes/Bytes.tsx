// An event's bytes as text or hex. A click selects a word, a second click its byte, and a drag any run.

import { memo, type PointerEvent, useState } from "react";
import type { Excerpt } from "../api/client";
import {
  bytesOf,
  glyphOf,
  hexOf,
  isPrintable,
  markedOf,
  type Offsets,
  overlaps,
  shown,
  wordsOf,
} from "./selection";

const NEWLINE = 10;
const HEX_LINE_BYTES = 16;
/** With more lines than this, those without marks are left out. */
const UNFOLDED_LINES_MAX = 8;

type Look = { excerpt: Excerpt; isHex: boolean; selection?: Offsets; lit?: Offsets[] };
type Props = Look & {
  onSelect: (offsets: Offsets) => void;
  onPoint?: (offset: number | undefined) => void;
};

export function Bytes({ onSelect, onPoint, ...look }: Props) {
  const { excerpt, selection } = look;
  const [drag, setDrag] = useState<{ anchor: number; at: number }>();
  const dragged = drag && ordered(drag.anchor, drag.at);
  const press = (event: PointerEvent) => {
    const at = offsetUnder(event);
    if (at === undefined || event.button !== 0) return;
    setDrag({ anchor: event.shiftKey && selection ? selection[0] : at, at });
  };
  const move = (event: PointerEvent) => {
    const at = offsetUnder(event);
    if (drag && at !== undefined) setDrag({ ...drag, at });
    onPoint?.(at);
  };
  const release = () => {
    setDrag(undefined);
    if (!dragged) return;
    const word =
      dragged[0] === dragged[1] && wordsOf(excerpt).find((one) => overlaps(one, dragged));
    onSelect(word && String(word) !== String(selection) ? word : dragged);
  };
  const leave = () => {
    release();
    onPoint?.(undefined);
  };
  const [first, last] = shown(excerpt);
  return (
    <div
      className={`bytes ${excerpt.side}`}
      onPointerDown={press}
      onPointerOver={move}
      onPointerUp={release}
      onPointerLeave={leave}
    >
      {first > 0 && <div className="fold" />}
      <Cells {...look} selection={dragged ?? selection} />
      {last + 1 < excerpt.length && <div className="fold" />}
    </div>
  );
}

const ordered = (one: number, other: number): Offsets => [
  Math.min(one, other),
  Math.max(one, other),
];

function offsetUnder({ target }: PointerEvent) {
  const offset = (target as HTMLElement).dataset.offset;
  return offset === undefined ? undefined : Number(offset);
}

// A page has up to 50,000 cells, and moving the pointer must redraw only those whose look changes.
const isSameLook = (one: Look, other: Look) =>
  one.excerpt === other.excerpt &&
  one.isHex === other.isHex &&
  `${one.selection}/${one.lit}` === `${other.selection}/${other.lit}`;

const Cells = memo(({ excerpt, isHex, selection, lit = [] }: Look) => {
  const bytes = bytesOf(excerpt);
  const classes = bytes.map((byte) => (isPrintable(byte) ? "" : "escape"));
  const layers = { marked: markedOf(excerpt), lit, selected: selection ? [selection] : [] };
  for (const [name, ranges] of Object.entries(layers)) {
    for (const [first, last] of ranges) {
      const end = Math.min(last - excerpt.offset + 1, bytes.length);
      for (let at = Math.max(first - excerpt.offset, 0); at < end; at++) classes[at] += ` ${name}`;
    }
  }
  const cells = ([first, last]: Offsets, glyph: (byte: number) => string) =>
    bytes.slice(first, last + 1).map((byte, index) => {
      const offset = excerpt.offset + first + index;
      return (
        <span key={offset} data-offset={offset} className={classes[first + index] || undefined}>
          {glyph(byte)}
        </span>
      );
    });
  const lines = linesOf(bytes, isHex);
  const isFolded = lines.length > UNFOLDED_LINES_MAX && excerpt.marked.length > 0;
  const isKept = lines.map(
    ([first, last]) =>
      !isFolded || classes.slice(first, last + 1).some((name) => /marked|selected/.test(name)),
  );
  return lines.map((line, index) => {
    const key = line[0];
    if (!isKept[index]) return isKept[index - 1] !== false && <div key={key} className="fold" />;
    if (!isHex)
      return (
        <div key={key} className="text">
          {cells(line, glyphOf)}
        </div>
      );
    return (
      <div key={key} className="hex">
        <i>{excerpt.offset + key}</i>
        <div className="digits">{cells(line, hexOf)}</div>
        <div>{cells(line, (byte) => (isPrintable(byte) ? glyphOf(byte) : "."))}</div>
      </div>
    );
  });
}, isSameLook);

/** Each line's first and last place in `bytes`. */
function linesOf(bytes: number[], isHex: boolean): Offsets[] {
  const endsLine = (at: number) =>
    isHex ? (at + 1) % HEX_LINE_BYTES === 0 : bytes[at] === NEWLINE;
  const ends = [...bytes.keys()].filter((at) => endsLine(at) || at === bytes.length - 1);
  return ends.map((last, index) => [(ends[index - 1] ?? -1) + 1, last]);
}
