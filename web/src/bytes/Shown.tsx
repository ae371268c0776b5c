// Events that are there to be read, and not to be selected in.

import { type ReactNode, useMemo } from "react";
import { link, useAddress } from "../address";
import type { Excerpt } from "../api/client";
import { counted, MILLISECOND } from "../words";
import { Bytes } from "./Bytes";
import { EventTitle } from "./EventTitle";
import { bytesOf, glyphOf, keyOf } from "./selection";

const CONTEXT = 1000n * MILLISECOND;

/** The recording's view of the moments around an event, on its channel. */
export function inContext(recording: string, event: Excerpt): string {
  const time = (BigInt(event.time) / MILLISECOND) * MILLISECOND;
  const from = `${time > CONTEXT ? time - CONTEXT : 0n}`;
  const place = { event: keyOf(event), offset: event.offset ? `${event.offset}` : "" };
  return link(`/recordings/${recording}`, { from, channel: `${event.channel}`, ...place });
}

type Props = { recording: string; event: Excerpt; children?: ReactNode };

export const Shown = ({ recording, event, children }: Props) => (
  <article className="card" aria-label={`${event.side} ${event.number}`}>
    <div className="row">
      <a className="grows" href={inContext(recording, event)} title="Show it among its neighbours">
        <EventTitle event={event} />
      </a>
      {children}
    </div>
    <Passages event={event} />
    {!!event.marked_left_out && (
      <p role="note">
        And {counted(event.marked_left_out, "more marked byte")}, further on in this {event.side}.
      </p>
    )}
  </article>
);

function Passages({ event }: { event: Excerpt }) {
  const isHex = !!useAddress().settings.hex;
  const excerpts = useMemo(
    () => [event, ...(event.further ?? []).map((passage) => ({ ...event, ...passage }))],
    [event],
  );
  return excerpts.map((excerpt) => (
    <Bytes key={excerpt.offset} excerpt={excerpt} isHex={isHex} onSelect={() => {}} />
  ));
}

/** One line, to stand beside a reply or a crash. The input need not be the one that caused it. */
export const LastInput = ({ recording, input }: { recording: string; input: Excerpt }) => (
  <p className="dim request">
    last input before it: <a href={inContext(recording, input)}>input {input.number}</a>{" "}
    <code>{Array.from(bytesOf(input), glyphOf).join("")}</code>
  </p>
);
