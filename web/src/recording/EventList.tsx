import { memo } from "react";
import { adjust, amended, useAddress } from "../address";
import type { Excerpt } from "../api/client";
import { bytesOf, glyphOf, hexOf, keyOf, markedOf } from "../bytes/selection";
import { useKeys } from "../keys";
import { Awaiting, Notice, Working } from "../parts/Notice";
import { useClock } from "../parts/time";
import { UnknownPeers } from "../parts/UnknownPeers";
import { channelLabel, counted, describeChannel } from "../words";
import { channelsIn } from "./filter";
import type { Search } from "./RecordingView";

const PREVIEW_BYTES = 160;
/** A match further into an event than this would be off the edge. */
const LEAD_BYTES_MAX = 40;

const choose = (event: Excerpt) =>
  adjust({ event: keyOf(event), offset: event.offset ? `${event.offset}` : "", bytes: "" });

export function EventList({ search, instructions }: { search: Search; instructions: string }) {
  const { events, request } = search;
  const { settings } = useAddress();
  const step = (by: number) => {
    const next = events[events.findIndex((event) => keyOf(event) === settings.event) + by];
    if (next) choose(next);
    else if (by > 0 && request.hasNextPage && !request.isFetching) request.fetchNextPage();
  };
  useKeys({ j: () => step(1), k: () => step(-1) });
  const searched = Number(request.data?.pages.at(-1)?.next) / Number(instructions);
  const isOver = request.isSuccess && !request.hasNextPage;
  return (
    <section className="panel scrolls" aria-label="Events">
      <UnknownPeers pages={request.data?.pages} />
      {events.length > 0 && (
        <table className="events">
          <thead>
            <tr>
              <th>Time</th>
              <th>Event</th>
              <th className="number">Channel</th>
              <th>Content</th>
            </tr>
          </thead>
          <tbody>
            {events.map((event) => (
              <Row
                key={keyOf(event)}
                event={event}
                isHex={!!settings.hex}
                isChosen={keyOf(event) === settings.event}
              />
            ))}
          </tbody>
        </table>
      )}
      <Awaiting request={request} doing="Searching" />
      {request.isFetchingNextPage && (
        <Working>Searched {Math.floor(100 * searched)}% of the run</Working>
      )}
      {request.hasNextPage && !request.isFetching && (
        <button type="button" className="more" onClick={() => request.fetchNextPage()}>
          Show more
        </button>
      )}
      {isOver && events.length > 0 && (
        <p className="end dim">
          {counted(events.length, "event")} in all. <Unlisted />
        </p>
      )}
      {isOver && events.length === 0 && <NothingFound />}
    </section>
  );
}

function NothingFound() {
  const { from, to, channel, side, peer, text, match } = useAddress().settings;
  const everywhere = (
    <a href={amended({ from: "", to: "", channel: "", side: "", peer: "" })}>
      Search the whole run
    </a>
  );
  return (
    <Notice title="No event fits" actions={(from || to || channel || side || peer) && everywhere}>
      {text &&
        match !== "any case" &&
        "A text must match exactly, including case: try a shorter part of it. "}
      <Unlisted />
    </Notice>
  );
}

const Unlisted = () =>
  !channelsIn(useAddress().settings.channel) && (
    <>
      The channels <code>clock</code>, <code>random</code> and <code>control</code> are searched
      only when you name them.
    </>
  );

const reveal = (row: HTMLElement | null) => row?.scrollIntoView({ block: "nearest" });

const Row = memo(
  ({ event, isHex, isChosen }: { event: Excerpt; isHex: boolean; isChosen: boolean }) => (
    <tr aria-current={isChosen} ref={isChosen ? reveal : undefined} onClick={() => choose(event)}>
      <td className="dim">{useClock().moment(event.time)}</td>
      <td>
        <button type="button" className={`side ${event.side}`}>
          {event.side} {event.number}
        </button>
      </td>
      <td className="number dim" title={describeChannel(event)}>
        {channelLabel(event)}
      </td>
      <td className="preview">
        <Preview event={event} isHex={isHex} />
      </td>
    </tr>
  ),
);

function Preview({ event, isHex }: { event: Excerpt; isHex: boolean }) {
  const bytes = bytesOf(event);
  const [first, last] = markedOf(event)[0] ?? [0, -1];
  const start = Math.max(event.offset, first > LEAD_BYTES_MAX ? first - LEAD_BYTES_MAX / 2 : 0);
  const spell = (from: number, to: number) =>
    bytes
      .slice(from - event.offset, to - event.offset)
      .map((byte) => (isHex ? `${hexOf(byte)} ` : glyphOf(byte)))
      .join("");
  return (
    <>
      {start > 0 && "…"}
      {spell(start, first)}
      {last >= first && <mark>{spell(first, last + 1)}</mark>}
      {spell(last + 1, last + PREVIEW_BYTES)}
      {last + PREVIEW_BYTES < event.length && "…"}
    </>
  );
}
