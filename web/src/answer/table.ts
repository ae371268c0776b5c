// A finished answer as the table of docs/users/tables.md, built in the browser's memory.

import { parquetWriteBuffer } from "hyparquet-writer";
import { api, body, type Excerpt, type Failure, type QueryStatus, type Side } from "../api/client";
import { questionOf } from "../api/question";

const ANSWER_BYTES_MAX = 32 << 20;
const RECORDS_MAX = 1_000_000;
/** As much of an event as the API lists. */
const TEXT_BYTES = 1024;
/** Half of the events that the API lists at once. */
const NEARBY_EVENTS = 50n;
const LATEST_TIME = 2n ** 63n - 1n;
/** Many programs end a text at a NUL, and `sqlite3` does so silently. */
const SYMBOL_FOR_NUL = "\u2400";
/** Where a spreadsheet that expects semicolons between cells would begin a formula. */
const BEFORE_A_FORMULA = /;(?= *[=+@-])/g;

type Cell = bigint | string;
export type Table = { names: string[]; records: Cell[][]; about: Record<string, string> };
/** `first` and `last` are the positions of the event's bytes, or its number, by the grain. */
type Known = {
  number: bigint;
  first: bigint;
  last: bigint;
  instruction: bigint;
  cells: Cell[];
  lastCells: Cell[];
};

export class TooLarge extends Error {}

/** A sink, and the runs of its sources. */
type Row = [sink: bigint, runs: [first: bigint, last: bigint][]];

type Making = { signal: AbortSignal; onProgress: (percent: number) => void };

/** Whether the answer's summary alone shows it. Every row makes a record, at least. */
export const isSurelyTooLarge = ({ answer }: QueryStatus) =>
  Number(answer?.bytes) > ANSWER_BYTES_MAX || Number(answer?.rows) > RECORDS_MAX;

export async function tableOf(
  status: QueryStatus,
  withEvents: boolean,
  { signal, onProgress }: Making,
): Promise<Table> {
  if (isSurelyTooLarge(status)) throw new TooLarge();
  const isOnePerSource = withEvents && questionOf(status).grain === "event";
  const rows = parsed(await linesOf(status.id, signal), isOnePerSource);
  const hasOutputs = !("state" in status.query || "branches" in status.query);
  const inputs = withEvents && (await eventIndex(status, "input", signal));
  const outputs = withEvents && hasOutputs && (await eventIndex(status, "output", signal));
  const describe = ({ number, first, cells }: Known, at: bigint) => [number, at - first, ...cells];
  const records: Cell[][] = [];
  for (const [index, [sink, runs]] of rows.entries()) {
    if (index % Math.ceil(rows.length / 100) === 0)
      onProgress(Math.floor((100 * index) / rows.length));
    const output = outputs ? await outputs(sink) : undefined;
    const ofSink = output ? describe(output, sink) : [];
    for (const [start, end] of runs) {
      for (let first = start; first <= end; ) {
        const input = inputs && (await inputs(first));
        const last = input && input.last < end ? input.last : end;
        const rest = input
          ? [...describe(input, first), ...(output?.lastCells ?? []), ...input.lastCells]
          : [];
        records.push([sink, first, last, ...ofSink, ...rest]);
        if (records.length > RECORDS_MAX) throw new TooLarge();
        first = last + 1n;
      }
    }
  }
  const ends = [outputs && "sink", inputs && "source"].filter(Boolean);
  const described = [
    ["event", "offset", "time", "channel", "text"],
    ["time_ns", "bytes_cut"],
  ].flatMap((names) => ends.flatMap((end) => names.map((name) => `${end}_${name}`)));
  const about = {
    "contrail.policy": questionOf(status).policy,
    "contrail.not_followed": status.not_followed,
    ...(status.kept_from && { "contrail.kept_from": JSON.stringify(status.kept_from) }),
  };
  return { names: ["sink", "source_first", "source_last", ...described], records, about };
}

/** It counts the records as well as can be done before any event is looked up, which is slow. */
function parsed(lines: string[], isOnePerSource: boolean): Row[] {
  let records = 0;
  const runOf = (text: string): [bigint, bigint] => {
    const [first = 0n, last = first] = text.split("-").map(BigInt);
    records += isOnePerSource ? Number(last - first) + 1 : 1;
    if (records > RECORDS_MAX) throw new TooLarge();
    return [first, last];
  };
  return lines.map((line) => {
    const [sink = "", runs = ""] = line.split("\t");
    return [BigInt(sink), runs.split(",").map(runOf)];
  });
}

export async function linesOf(id: string, signal: AbortSignal): Promise<string[]> {
  const params = { path: { id }, query: { format: "canonical" as const } };
  const text = await body(api.GET("/v1/queries/{id}/results", { params, signal, parseAs: "text" }));
  const lines = text.trimEnd().split("\n");
  const last = lines.at(-1) ?? "";
  const note: { end?: unknown; error?: Failure } = last[0] === "#" ? JSON.parse(last.slice(1)) : {};
  if (!note.end) throw note.error ?? new Error("the answer's stream ended early");
  return lines.filter((line) => line[0] !== "#");
}

/**
 * Gives a function that finds the event which holds a sink or a source. The API finds an event by
 * its number, so that function searches among numbers, or lists the events after a nearby one.
 */
async function eventIndex(status: QueryStatus, side: Side, signal: AbortSignal) {
  const [id, isByte] = [status.recording, questionOf(status).grain === "byte"];
  const { facts } = await body(api.GET("/v1/recordings/{id}", { params: { path: { id } } }));
  const number = BigInt(facts[`${side}s`]);
  const end = { number, first: isByte ? BigInt(facts[`${side}_bytes`]) : number };
  const lowest = BigInt(facts.kept_from?.[side] ?? 0);
  const earliest = isByte ? BigInt(facts.kept_from?.[`${side}_position`] ?? 0) : lowest;
  const known: Known[] = [];
  const placeAfter = (identity: bigint) => {
    let [low, high] = [0, known.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if ((known[middle] as Known).first <= identity) low = middle + 1;
      else high = middle;
    }
    return low;
  };
  const add = (excerpt: Excerpt) => {
    const event = knownOf(excerpt, isByte);
    const place = placeAfter(event.first);
    if (known[place - 1]?.number !== event.number) known.splice(place, 0, event);
  };
  return async (identity: bigint): Promise<Known> => {
    for (let request = 0; ; request++) {
      const place = placeAfter(identity);
      const [before, after = end] = [known[place - 1], known[place]];
      if (before && identity <= before.last) return before;
      const [low, start] = before ? [before.number + 1n, before.last + 1n] : [lowest, earliest];
      const guess = low + ((identity - start) * (after.number - low)) / (after.first - start);
      if (request === 0 && before && guess - low < NEARBY_EVENTS) {
        const params = { path: { id }, query: { side, start: `${before.instruction + 1n}` } };
        (await body(api.GET("/v1/recordings/{id}/events", { params, signal }))).events.forEach(add);
      } else {
        // Guessing by proportion is quick if events are alike, and halving is never slow.
        const number = `${request % 3 === 2 ? (low + after.number) / 2n : guess}`;
        const params = { path: { id, side, number } };
        add(await body(api.GET("/v1/recordings/{id}/events/{side}/{number}", { params, signal })));
      }
    }
  };
}

function knownOf(excerpt: Excerpt, isByte: boolean): Known {
  const [number, time] = [BigInt(excerpt.number), BigInt(excerpt.time)];
  const first = isByte ? BigInt(excerpt.position) : number;
  const pairs = excerpt.hex.slice(0, 2 * TEXT_BYTES).match(/../g) ?? [];
  const bytes = Uint8Array.from(pairs, (pair) => Number.parseInt(pair, 16));
  const text = new TextDecoder("utf-8", { ignoreBOM: true })
    .decode(bytes)
    .replaceAll("\0", SYMBOL_FOR_NUL);
  return {
    number,
    first,
    last: isByte ? first + BigInt(excerpt.length - 1) : first,
    instruction: BigInt(excerpt.instruction),
    cells: [time < LATEST_TIME ? time : LATEST_TIME, BigInt(excerpt.channel), text],
    lastCells: [time, BigInt(excerpt.length - bytes.length)],
  };
}

/** A text is written as a JSON string, which no spreadsheet takes for a formula or a number. */
export function csv({ names, records }: Table): Blob {
  const written = (cell: Cell, column: number) => {
    if (typeof cell === "string")
      return `"${JSON.stringify(cell).replace(BEFORE_A_FORMULA, "\\u003b").replaceAll('"', '""')}"`;
    if (!names[column]?.endsWith("_time")) return cell;
    const second = new Date(Number(cell / 1_000_000n)).toISOString().slice(0, 19);
    return `${second}.${`${cell % 1_000_000_000n}`.padStart(9, "0")}Z`;
  };
  // A spreadsheet would round a count of nanoseconds, and here the time itself has them all.
  const isWritten = (_: Cell, column: number) => !names[column]?.endsWith("_time_ns");
  const lines: Cell[][] = [names, ...records.map((record) => record.map(written))];
  // Excel takes a file for UTF-8 only by its byte order mark.
  const mark = names.some((name) => name.endsWith("_text")) ? "\ufeff" : "";
  return new Blob([mark, ...lines.map((line) => `${line.filter(isWritten).join(",")}\n`)]);
}

export function parquet({ names, records, about }: Table): Blob {
  const typeOf = (name: string) =>
    name.endsWith("_text")
      ? ({ type: "BYTE_ARRAY", converted_type: "UTF8" } as const)
      : name.endsWith("_time")
        ? ({
            type: "INT64",
            logical_type: { type: "TIMESTAMP", isAdjustedToUTC: true, unit: "MICROS" },
          } as const)
        : ({ type: "INT64", converted_type: "UINT_64" } as const);
  const fields = names.map((name) => ({
    name,
    repetition_type: "REQUIRED" as const,
    ...typeOf(name),
  }));
  const schema = [{ name: "answer", num_children: names.length }, ...fields];
  const columnData = names.map((name, column) => ({
    name,
    data: records.map((record) =>
      name.endsWith("_time") ? (record[column] as bigint) / 1000n : record[column],
    ),
  }));
  const kvMetadata = Object.entries(about).map(([key, value]) => ({ key, value }));
  return new Blob([parquetWriteBuffer({ schema, columnData, kvMetadata })]);
}
