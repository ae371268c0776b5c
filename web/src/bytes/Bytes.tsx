// An event's bytes as text or hex. A click selects a word, a second click its byte, and a drag any run.

import { memo, type PointerEvent, type ReactNode, useState } from "react";
import type { Excerpt } from "../api/client";
import { counted } from "../words";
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

const HEX_LINE_BYTES = 16;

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
      {first > 0 && <div className="omitted">{counted(first, "byte")} before</div>}
      <Cells {...look} selection={dragged ?? selection} />
      {last + 1 < excerpt.length && (
        <div className="omitted">{counted(excerpt.length - last - 1, "byte")} after</div>
      )}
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
  const cells = (start: number, end: number, glyph: (byte: number) => ReactNode) =>
    bytes.slice(start, end).map((byte, index) => {
      const offset = excerpt.offset + start + index;
      return (
        <span key={offset} data-offset={offset} className={classes[start + index] || undefined}>
          {glyph(byte)}
        </span>
      );
    });
  if (!isHex) {
    const glyph = (byte: number) => glyphOf(byte) + (byte === 10 ? "\n" : "");
    return <div className="text">{cells(0, bytes.length, glyph)}</div>;
  }
  const lines = [];
  for (let start = 0; start < bytes.length; start += HEX_LINE_BYTES) {
    const end = start + HEX_LINE_BYTES;
    lines.push(
      <div key={start} className="hex">
        <i>{excerpt.offset + start}</i>
        <div className="digits">{cells(start, end, hexOf)}</div>
        <div>{cells(start, end, (byte) => (isPrintable(byte) ? glyphOf(byte) : "."))}</div>
      </div>,
    );
  }
  return lines;
}, isSameLook);
