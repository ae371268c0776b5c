// Which events the list shows, as its link says.

import { pair, type Settings, whole } from "../address";
import type { Side } from "../api/client";
import { type Term, UNBOUNDED } from "../api/question";
import { hexOf } from "../bytes/selection";
import { CLOCK_CHANNEL, CONTROL_CHANNEL, NAMED_CHANNELS } from "../words";

export const sideIn = (setting?: string): Side | undefined =>
  setting === "input" || setting === "output" ? setting : undefined;

export function channelsIn(setting?: string): [string, string] | undefined {
  const named = NAMED_CHANNELS.get(setting?.trim() ?? "");
  const channels = pair(String(named ?? setting));
  const [first, last] = [Number(channels?.[0]), Number(channels?.[1])];
  return first <= last && last <= CLOCK_CHANNEL ? channels : undefined;
}

/** The bytes that a text stands for, in hex. It may have the escapes that the page itself shows. */
export function encode(text: string): string {
  const escapes: Record<string, string> = { "\\n": "0a", "\\r": "0d", "\\t": "09", "\\\\": "5c" };
  const plain = (part: string) => Array.from(new TextEncoder().encode(part), hexOf).join("");
  const parts = text.split(/(\\x[0-9a-fA-F]{2}|\\[nrt\\])/);
  return parts
    .map((part, index) => (index % 2 ? (escapes[part] ?? part.slice(2)) : plain(part)))
    .join("");
}

export const MATCHINGS = ["exact", "any case", "words", "regex"] as const;

export const matchingIn = (setting?: string) => MATCHINGS.find((one) => one === setting) ?? "exact";

/** The parameters that every search of events takes. */
export const filterIn = ({ text = "", match, peer }: Settings) => ({
  contains: (match !== "regex" && encode(text)) || undefined,
  matches: (match === "regex" && text) || undefined,
  ignore_case: match === "any case" || undefined,
  whole_word: (match === "words" && text !== "") || undefined,
  peer: peer?.trim() || undefined,
});

/** The named channels would be half the list, so they show only when asked for. */
export function searchIn(settings: Settings) {
  const { side, channel, from, to } = settings;
  const [first, last] = channelsIn(channel) ?? [0, CONTROL_CHANNEL - 1];
  return {
    ...filterIn(settings),
    side: sideIn(side),
    from: whole(from),
    to: whole(to),
    first_channel: Number(first),
    last_channel: Number(last),
  };
}

/** The server takes this time as it is, so it has the lead that the server adds to a search. */
export function endIn(settings: Settings, clockLead: string) {
  const asked = whole(settings.to);
  return asked && String(BigInt(asked) + BigInt(clockLead));
}

export function termIn(settings: Settings, clockLead: string): Term {
  const [from, to] = [whole(settings.from), endIn(settings, clockLead)];
  const time: Term["time"] = from || to ? [from ?? "0", to ?? UNBOUNDED] : undefined;
  return { time, channels: channelsIn(settings.channel) };
}
