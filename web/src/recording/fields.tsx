// What the user has typed into the search's fields. Whatever depends on them applies them first, so
// no question is ever about something other than what the fields show.

import { useMutation } from "@tanstack/react-query";
import { createContext, type ReactNode, useContext, useEffect, useRef, useState } from "react";
import { amended, currentAddress, go, type Settings, useAddress, whole } from "../address";
import { api, body, failureOf, type Recording } from "../api/client";
import type { Request } from "../parts/Notice";
import { capitalized, clockOf } from "../words";
import { channelsIn } from "./filter";

export type Draft = Record<"text" | "channel" | "peer" | "from" | "to", string>;

/** The recording's newest length, and the settings that the fields stand for. */
export type Applied = { id: string; clockLead: string; settings: Settings };

/** Searches for what the fields say. It gives nothing if they have a mistake, which it shows. */
export type Apply = (changes?: Settings) => Promise<Applied | undefined>;

type Fields = {
  draft: Draft;
  setDraft: (draft: Draft) => void;
  mistake?: string;
  apply: Apply;
  /** A search that has not reached the address. Until it has, any result is that of the one before. */
  unapplied?: Request;
};

/** An attempt to search anew. Its failure is shown until the address has another search than it `replaces`. */
type Change = { attempt: () => ReturnType<Apply>; replaces: string };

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
  const latest = useRef(0);
  const applying = useMutation({ mutationFn: ({ attempt }: Change) => attempt() });
  const searched = JSON.stringify([text, channel, peer, exact]);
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
  const apply: Apply = (changes) => {
    const turn = ++latest.current;
    const attempt = async () => {
      if (turn !== latest.current) return undefined;
      const applied = await read().catch(mistakeIn);
      if (turn !== latest.current || currentAddress().path !== path) return undefined;
      setMistake(typeof applied === "string" ? applied : undefined);
      if (typeof applied === "string") return undefined;
      go(amended({ ...applied.settings, ...changes }));
      return applied;
    };
    return applying.mutateAsync({ attempt, replaces: searched }).catch(() => undefined);
  };
  const { isPending, error, failureReason, variables } = applying;
  const refetch = () => variables && applying.mutate(variables);
  const hasFailed = error && variables?.replaces === searched;
  const unapplied =
    isPending || hasFailed ? { isPending, error, failureReason, refetch } : undefined;
  return <Context value={{ draft, setDraft, mistake, apply, unapplied }}>{children}</Context>;
}

/** What the user can correct in the fields. Any other failure is thrown again. */
function mistakeIn(thrown: unknown): string {
  const { code, message } = failureOf(thrown);
  if (code !== "malformed_request") throw thrown;
  return `${capitalized(message)}.`;
}
