// What the user has typed into the search's fields. Whatever depends on them applies them first, so
// no question is ever about something other than what the fields show.

import { createContext, type ReactNode, useContext, useEffect, useState } from "react";
import { amended, currentAddress, go, type Settings, useAddress, whole } from "../address";
import { api, body, failureOf, type Recording } from "../api/client";
import { capitalized, clockOf } from "../words";
import { channelsIn } from "./filter";

export type Draft = Record<"text" | "channel" | "peer" | "from" | "to", string>;

/** The recording's newest length, and the settings that the fields stand for. */
export type Applied = { id: string; clockLead: string; settings: Settings };

/** Searches for what the fields say. It gives nothing if they have a mistake, which it shows. */
export type Apply = (changes?: Settings) => Promise<Applied | undefined>;

type Fields = { draft: Draft; setDraft: (draft: Draft) => void; mistake?: string; apply: Apply };

const Context = createContext<Fields | undefined>(undefined);

export const useFields = () => useContext(Context) as Fields;

/** The server reads the times, so they mean what they mean on the command line. */
export const windowOf = (id: string, from?: string, to?: string) =>
  body(api.GET("/v1/recordings/{id}/window", { params: { path: { id }, query: { from, to } } }));

type Props = { recording: Recording; refresh: () => Promise<Recording>; children: ReactNode };

export function SearchFields({ recording, refresh, children }: Props) {
  const [{ path, settings }, clock] = [useAddress(), clockOf(recording)];
  const { text = "", channel = "", peer = "" } = settings;
  const exact = { from: whole(settings.from), to: whole(settings.to) };
  const [from, to] = [exact.from ? clock.from(exact.from) : "", exact.to ? clock.to(exact.to) : ""];
  const [draft, setDraft] = useState({ text, channel, peer, from, to });
  const [mistake, setMistake] = useState<string>();
  useEffect(() => {
    setDraft({ text, channel, peer, from, to });
    setMistake(undefined);
  }, [text, channel, peer, from, to]);

  /** What the fields stand for, or what is wrong with them. */
  const read = async (): Promise<Applied | string> => {
    if (draft.channel.trim() && !channelsIn(draft.channel)) {
      return "Write a channel as 7, 7-9, clock, random or control.";
    }
    const newest = await refresh();
    const times =
      draft.from === from && draft.to === to
        ? exact
        : await windowOf(newest.id, draft.from.trim() || undefined, draft.to.trim() || undefined);
    const [first, last] = [newest.first_time ?? "0", newest.last_time ?? "0"];
    if (BigInt(times.from ?? first) > BigInt(times.to ?? last)) {
      const { moment } = clockOf(newest);
      return `No time is left to search. The run goes from ${moment(first)} to ${moment(last)}.`;
    }
    return {
      id: newest.id,
      clockLead: newest.facts.clock_lead ?? "0",
      settings: { ...draft, from: times.from ?? "", to: times.to ?? "" },
    };
  };
  const apply: Apply = async (changes) => {
    const applied = await read().catch((thrown) => `${capitalized(failureOf(thrown).message)}.`);
    setMistake(typeof applied === "string" ? applied : undefined);
    if (typeof applied === "string" || currentAddress().path !== path) return undefined;
    go(amended({ ...applied.settings, ...changes }));
    return applied;
  };
  return <Context value={{ draft, setDraft, mistake, apply }}>{children}</Context>;
}
