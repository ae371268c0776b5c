// One page of an answer: inputs on the left, outputs on the right, and a path beside them if asked for.

import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { useMemo, useState } from "react";
import { adjust, amended, go, pair, useAddress, whole } from "../address";
import { api, body, type Excerpt, type QueryStatus, type Side } from "../api/client";
import { aboutBytes, questionOf } from "../api/question";
import {
  describe,
  keyOf,
  markedOf,
  type Offsets,
  offsetsIn,
  overlaps,
  selectionKeys,
  shown,
} from "../bytes/selection";
import { useKeys } from "../keys";
import { useAsk } from "../parts/Asking";
import { Awaiting, Working } from "../parts/Notice";
import { counted } from "../words";
import { Column } from "./Column";
import { Path } from "./Path";
import {
  excerptsOf,
  opposite,
  type Page,
  pairThrough,
  type Spot,
  sourceElsewhere,
  tiedTo,
  tiesAt,
} from "./ties";

const SIDES = ["input", "output"] as const;
const POLL_MILLISECONDS = 400;

export function Answer({ status }: { status: QueryStatus }) {
  const { settings } = useAddress();
  const query = {
    first_sink: whole(settings.sink),
    first_source: whole(settings.source),
    drawing_on: whole(settings.reaching),
  };
  const params = { path: { id: status.id }, query };
  const hasRows = !!status.answer || Number(status.progress?.answer_bytes) > 0;
  const request = useQuery({
    queryKey: ["page", params],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/page", { params, signal })),
    enabled: hasRows,
    placeholderData: keepPreviousData,
    refetchInterval: ({ state }) => !!state.data?.growing && POLL_MILLISECONDS,
  });
  if (!hasRows && !request.data)
    return <Working>Results appear here as soon as they are final</Working>;
  return (
    <>
      <Awaiting request={request} doing="Reading the answer" />
      {request.data && (
        <Sides status={status} page={request.data} isStale={request.isPlaceholderData} />
      )}
    </>
  );
}

/** What can be done with the bytes of a page. */
function useControls(status: QueryStatus, page: Page) {
  const [ask, { settings }, { policy, grain }] = [useAsk(), useAddress(), questionOf(status)];
  const [pointed, point] = useState<Spot>();
  const selected = useMemo(
    () => spotIn(page, settings.event, settings.bytes),
    [page, settings.event, settings.bytes],
  );
  const excerptAt = ({ side, excerpt }: Spot) => excerptsOf(page, side)[excerpt] as Excerpt;
  const isSelected = (spot: Spot) =>
    spot.side === selected?.side && spot.excerpt === selected.excerpt;
  return {
    pointed,
    point,
    selected,
    isSelected,
    select(spot: Spot) {
      // Until the pointer moves on, all of the selection's ties are lit, and not just one byte's.
      point(undefined);
      const source = sourceElsewhere(page, spot) ?? settings.source;
      adjust({ event: keyOf(excerptAt(spot)), bytes: spot.offsets.join("-"), source });
    },
    /** Asks about the selection if it is in this card, and otherwise about all that is marked there. */
    followUp(card: Spot) {
      const event = excerptAt(card);
      const ranges = selected && isSelected(card) ? [selected.offsets] : markedOf(event);
      ask(status.recording, aboutBytes(event, ranges, policy));
    },
    /** The path ends in this card, and in the selection too if that is possible. */
    showPath:
      grain === "byte"
        ? (card: Spot) => {
            const through = selected && (isSelected(card) ? [selected] : [card, selected]);
            const ends = (through && pairThrough(page, through)) ?? pairThrough(page, [card]);
            if (ends) go(amended({ path: ends.join("-") }));
          }
        : undefined,
  };
}

export type Controls = ReturnType<typeof useControls>;

function Sides({ status, page, isStale }: { status: QueryStatus; page: Page; isStale: boolean }) {
  const controls = useControls(status, page);
  const { pointed, selected, select, followUp, showPath } = controls;
  const path = pair(useAddress().settings.path);
  const focus = pointed ?? selected;
  const lit = useMemo(() => focus && tiedTo(page, focus), [page, focus]);

  const starts = SIDES.flatMap((side) =>
    excerptsOf(page, side).map(
      (one, excerpt): Spot => ({ side, excerpt, offsets: markedOf(one)[0] ?? shown(one) }),
    ),
  );
  const step = (by: number) => {
    const next = starts[starts.findIndex(controls.isSelected) + by];
    if (next) select(next);
  };
  const chosen = selected && excerptsOf(page, selected.side)[selected.excerpt];
  useKeys({
    ...(chosen &&
      selectionKeys(chosen, selected.offsets, (offsets) => select({ ...selected, offsets }))),
    j: () => step(1),
    k: () => step(-1),
    a: selected && (() => followUp(selected)),
    p: selected && (() => showPath?.(selected)),
    Escape: () => adjust(path ? { path: "" } : { event: "", bytes: "" }),
  });
  return (
    <>
      <div className="sides" aria-busy={isStale}>
        {SIDES.map((side) => (
          <Column
            key={side}
            side={side}
            recording={status.recording}
            page={page}
            lit={focus?.side === side ? undefined : lit}
            controls={controls}
          />
        ))}
        {path && <Path status={status} ends={path} />}
      </div>
      <p className="dim status-line" role="status">
        {focus && lit
          ? tell(page, focus, lit, questionOf(status).grain)
          : "Point at a marked byte to light up the bytes that it is tied to."}
      </p>
    </>
  );
}

function spotIn(page: Page, event?: string, bytes?: string): Spot | undefined {
  const offsets = offsetsIn(pair(bytes));
  const holds = (one: Excerpt) =>
    !!offsets && keyOf(one) === event && overlaps(shown(one), offsets);
  const find = (side: Side) =>
    offsets && { side, excerpt: excerptsOf(page, side).findIndex(holds), offsets };
  return SIDES.map(find).find((spot) => spot && spot.excerpt >= 0);
}

function tell(page: Page, spot: Spot, lit: Map<number, Offsets[]>, grain: string): string {
  const subject = `${spot.side} ${excerptsOf(page, spot.side)[spot.excerpt]?.number}, ${describe(spot.offsets)}`;
  const bytes = [...lit.values()].flat().reduce((sum, [first, last]) => sum + last - first + 1, 0);
  // A long event has several cards.
  const cards = excerptsOf(page, opposite(spot.side));
  const numbers = new Set([...lit.keys()].map((place) => cards[place]?.number));
  const events = counted(numbers.size, opposite(spot.side));
  const here = grain === "byte" ? `${counted(bytes, "byte")} of ${events}` : events;
  const most = Math.max(0, ...tiesAt(page, spot).map((tie) => Number(tie.size)));
  const isMore = spot.side === "output" && most > (grain === "byte" ? bytes : numbers.size);
  const inAll = `at least ${counted(most, grain)}`;
  if (!lit.size && isMore)
    return `${subject}: tied to ${inAll} on other pages. Click to turn to them.`;
  return `${subject}: tied to ${lit.size ? here : "nothing"} on this page${isMore ? `, and to ${inAll} in all` : ""}.`;
}
