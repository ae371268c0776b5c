// Numbers and times as people like to read them. All times are in UTC, as the command line's are.

export const RANDOM_CHANNEL = 2 ** 32 - 2;
export const CLOCK_CHANNEL = 2 ** 32 - 1;
export const MILLISECOND = 1_000_000n;

type Count = string | number | bigint;
/** Nanoseconds since 1970. They need all 64 bits, so they are never a `number`. */
export type Time = string | bigint;

export const digits = (count: Count) => BigInt(count).toLocaleString("en-US");

export const counted = (count: Count, noun: string, plural = `${noun}s`) =>
  `${digits(count)} ${Number(count) === 1 ? noun : plural}`;

export const rough = (count: Count) =>
  Number(count).toLocaleString("en-US", {
    notation: "compact",
    compactDisplay: "long",
    maximumSignificantDigits: 3,
  });

export const percentReplayed = (progress: { instructions: Count; instructions_done: Count }) =>
  Math.floor((100 * Number(progress.instructions_done)) / (Number(progress.instructions) || 1));

export const span = (first: Count, last: Count) =>
  first === last ? `${first}` : `${first}–${last}`;

export function size(bytes: Count): string {
  const power = Math.floor(Math.log2(Math.max(1, Number(bytes))) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][power];
  return `${(Number(bytes) / 1024 ** power).toFixed(power ? 1 : 0)} ${unit}`;
}

export function duration(seconds: number): string {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 60) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

export const secondsBetween = (from: Time, to: Time) => Number(BigInt(to) - BigInt(from)) / 1e9;

const iso = (time: Time) => new Date(Number(BigInt(time) / MILLISECOND)).toISOString();

export const day = (time: Time) => iso(time).slice(0, 10);

const LENGTHS = { minutes: 16, seconds: 19, milliseconds: 23 };
export const moment = (time: Time, to: keyof typeof LENGTHS = "milliseconds") =>
  iso(time).slice(11, LENGTHS[to]);

export const wallClock = (milliseconds: Count) => {
  const time = BigInt(milliseconds) * MILLISECOND;
  return `${day(time)} ${moment(time, "seconds")}`;
};

const MINUTE = 60_000n * MILLISECOND;
const DAY = 1440n * MINUTE;

/**
 * Reads "11:45", "11:45:00.137" or "2026-03-02 11:45". Without a date it is on the day on which the
 * run has that time, or else comes nearest to it. It is "ambiguous" if the run has it twice.
 */
export function readTime(
  text: string,
  run: { from: bigint; to: bigint },
): bigint | "ambiguous" | undefined {
  const parts = /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d?)(:\d\d(?::\d\d(?:\.\d+)?)?)$/.exec(text.trim());
  if (!parts) return undefined;
  const [, date, hour = "", rest] = parts;
  const milliseconds = Date.parse(`${date ?? day(run.from)}T${hour.padStart(2, "0")}${rest}Z`);
  if (!(milliseconds >= 0)) return undefined;
  const time = BigInt(milliseconds) * MILLISECOND;
  if (date) return time;
  const start = run.from - (run.from % MINUTE);
  const next = time < start ? time + DAY : time;
  if (next <= run.to) return next + DAY <= run.to ? "ambiguous" : next;
  const isNextNearer = day(next) === day(run.to) && next - run.to < start - time;
  return isNextNearer ? next : time;
}

export const channelLabel = (channel: number) =>
  ({ [CLOCK_CHANNEL]: "clock", [RANDOM_CHANNEL]: "random" })[channel] ?? channel;

export function channelName(first: number, last = first): string {
  if (first === CLOCK_CHANNEL) return "the clock";
  if (first === RANDOM_CHANNEL && first === last) return "random bytes";
  return `channel${first === last ? "" : "s"} ${span(first, last)}`;
}

export const capitalized = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);
