// The whole answer over time and channel. A click goes to those events, and a drag asks about them alone.

import { useQuery } from "@tanstack/react-query";
import { amended, go, useAddress, whole } from "../address";
import { api, body, type QueryStatus, type Schemas, type Side } from "../api/client";
import { questionOf, selectorOf, type Term, UNBOUNDED } from "../api/question";
import { useAsk } from "../parts/Asking";
import { Awaiting } from "../parts/Notice";
import { percent, TimeAxis, timeAt, timesOf, useBrush, useClock } from "../parts/time";
import { channelName, counted } from "../words";
import { NearlyAll } from "./Sift";

type Drawing = Schemas["Picture"];
type Lane = Schemas["Lane"];

export function Picture({ status }: { status: QueryStatus }) {
  const drawn = whole(useAddress().settings.drawn);
  const params = { path: { id: status.id }, query: { first_sink: drawn } };
  const request = useQuery({
    queryKey: ["picture", params],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/picture", { params, signal })),
  });
  const [ask, question, picture] = [useAsk(), questionOf(status), request.data];
  if (!picture) return <Awaiting request={request} doing="Drawing the answer" />;
  const { next_sink: next, cut_short: isCutShort } = picture;
  const least = isCutShort ? "at least " : "";
  const drawFrom = (sink: string) => amended({ drawn: sink, sink, source: "", reaching: "" });
  return (
    <section className="panel chart" aria-label="Picture">
      <div className="legend">
        <span className="key input">{least + counted(picture.inputs.events, "input")}</span>
        <span className="key output">{least + counted(picture.outputs.events, "output")}</span>
        <span className="dim grows">
          {!question.ends && "Click to go there. "}Drag along a lane to ask about that part alone.
        </span>
        {(drawn || next) && <strong>This is one part of a very large answer.</strong>}
        {(drawn || next) && (
          <button type="button" onClick={() => ask(status.recording, { ...question, ends: true })}>
            Count all of it
          </button>
        )}
        {drawn && <a href={drawFrom("")}>First part</a>}
        {next && <a href={drawFrom(next)}>Next part</a>}
      </div>
      {picture.inputs.nearly_all && <NearlyAll status={status} side="input" />}
      {picture.outputs.nearly_all && !picture.inputs.nearly_all && (
        <NearlyAll status={status} side="output" />
      )}
      <div className="lanes">
        {(["input", "output"] as const).flatMap((side) =>
          picture[`${side}s`].lanes.map((lane) => (
            <LaneRow
              key={side + lane.first_channel}
              status={status}
              picture={picture}
              side={side}
              lane={lane}
            />
          )),
        )}
        <span />
        <TimeAxis times={timesOf(picture)} />
      </div>
    </section>
  );
}

type LaneProps = { status: QueryStatus; picture: Drawing; side: Side; lane: Lane };

function LaneRow({ status, picture, side, lane }: LaneProps) {
  const [ask, question, times] = [useAsk(), questionOf(status), timesOf(picture)];
  const { moment } = useClock();
  const nearest = (fraction: number) => {
    const distance = ({ column }: Schemas["Cell"]) =>
      Math.abs(column + 0.5 - fraction * picture.columns);
    return lane.cells.reduce((best, cell) => (distance(cell) < distance(best) ? cell : best));
  };
  const jump = (fraction: number) => {
    const { column, first } = nearest(fraction);
    const source = side === "input" ? first : "";
    go(
      amended({
        sink: side === "output" ? first : firstSinkFrom(picture, column),
        source,
        reaching: source,
        event: "",
      }),
    );
  };
  const narrow = (from: number, to: number) => {
    const box: Term = {
      time: [`${timeAt(times, from)}`, `${timeAt(times, to)}`],
      channels: [`${lane.first_channel}`, `${lane.last_channel}`],
    };
    const terms = (question[selectorOf(side)] ?? []).flatMap((term) => within(term, box));
    ask(status.recording, { ...question, [selectorOf(side)]: terms });
  };
  const { at, handlers, brush } = useBrush(narrow, question.ends ? () => {} : jump);
  const pointed = at === undefined ? undefined : nearest(at);
  const counts = picture[`${side}s`].lanes.flatMap(({ cells }) =>
    cells.map(({ events }) => Number(events)),
  );
  const peak = Math.max(...counts);
  return (
    <>
      <span className="dim number">{channelName(lane.first_channel, lane.last_channel)}</span>
      <div className={`plot lane ${side}`} {...handlers}>
        <svg viewBox={`0 0 ${picture.columns} 1`} preserveAspectRatio="none" aria-hidden="true">
          {lane.cells.map(({ column, events }) => (
            <rect
              key={column}
              x={column}
              width={0.85}
              height={1}
              opacity={0.25 + 0.75 * Math.sqrt(Number(events) / peak)}
            />
          ))}
        </svg>
        {brush}
        {pointed && (
          <span
            className="tip"
            style={{ left: percent(Math.min(0.92, pointed.column / picture.columns)) }}
          >
            {counted(pointed.events, side)} near{" "}
            {moment(timeAt(times, (pointed.column + 0.5) / picture.columns), "seconds")}
          </span>
        )}
      </div>
    </>
  );
}

/** An input can reach only outputs that are no earlier than itself. */
function firstSinkFrom(picture: Drawing, column: number): string | undefined {
  const cells = picture.outputs.lanes.flatMap(
    (lane) => lane.cells.find((cell) => cell.column >= column) ?? [],
  );
  return cells.sort((one, other) => Number(BigInt(one.first) - BigInt(other.first)))[0]?.first;
}

/** What both terms select, as one term or none. */
function within(term: Term, box: Term): Term[] {
  const both = { ...term };
  for (const key of ["time", "channels"] as const) {
    const [one, other] = [term[key] ?? WHOLE_RANGE, box[key] ?? WHOLE_RANGE];
    const first = isBefore(one[0], other[0]) ? other[0] : one[0];
    const last = isBefore(one[1], other[1]) ? one[1] : other[1];
    if (isBefore(last, first)) return [];
    both[key] = [first, last];
  }
  return [both];
}

const WHOLE_RANGE = ["0", UNBOUNDED] as const;

const isBefore = (one: string, other: string) => BigInt(one) < BigInt(other);
