// An ID names one length of a run. While the run is being recorded, each new length has a new ID.

import { useQuery, useQueryClient } from "@tanstack/react-query";
import { useEffect, useId, useRef } from "react";
import { adjust, useAddress } from "../address";
import { api, body, failureOf, type Recording } from "./client";

/** A run that loses its name gets so many digits of its claim after a `~`. */
const NAME_SUFFIX_DIGITS = 8;

const describe = (id: string) => body(api.GET("/v1/recordings/{id}", { params: { path: { id } } }));

export const mayGrow = ({ facts }: Recording) => facts.end === "cut_short";

const started = (run: Recording) =>
  run.started_unix_milliseconds ?? 1000 * run.uploaded_unix_seconds;

export type Newest = Recording & {
  /** The length whose ID was given, if that has a past which the newest has dropped. */
  earlier?: Recording;
  /** Whether a later run of its name has begun, and has saved nothing. */
  hasUnsavedSuccessor?: boolean;
};

/** Several runs may share an ID, and a name passes from run to run. Only a claim is always one run. */
async function newestLength(id: string, claim?: string): Promise<Newest> {
  const named = claim ? undefined : await describe(id);
  if (named && !mayGrow(named) && named.name !== id) return named;
  const list = await body(api.GET("/v1/recordings", { params: { query: { of: named?.name } } }));
  const newest = list.recordings.find((one) => one.claim === (claim || named?.claim)) ?? named;
  if (!newest)
    throw { code: "unknown_recording", message: "that run is not among those that you may read" };
  const length = { ...newest, ...newest.fresh };
  const hasMoved = named?.facts.kept_from?.instruction !== length.facts.kept_from?.instruction;
  const earlier = hasMoved && named?.id.startsWith(id) ? named : undefined;
  const hasUnsavedSuccessor = list.newcomers?.some(
    (one) =>
      (one.owner ?? newest.owner) === newest.owner &&
      (one.stands_for_others ||
        (one.name === newest.name && Number(BigInt(one.started) / 1_000_000n) >= started(newest))),
  );
  return { ...length, earlier, hasUnsavedSuccessor };
}

export const useRecording = (id: string) =>
  useQuery({ queryKey: ["recording", id], queryFn: () => describe(id) });

/** Whether the length has expired, or its recording has been deleted. */
export function useIsGone(id: string): boolean {
  const { error } = useRecording(id);
  return !!error && ["length_expired", "unknown_recording"].includes(failureOf(error).code);
}

/** All that is saved of the run, as of when the view was opened or last refreshed. */
export function useNewestLength(id: string, claim?: string) {
  // A name may have passed to another run since an earlier view, so no two views share the result.
  const [opened, view] = [useRef<Newest>(undefined), useId()];
  const queryFn = async () => {
    opened.current = await newestLength(
      id,
      claim ?? (opened.current?.earlier ? undefined : opened.current?.claim),
    );
    return opened.current;
  };
  const [queryKey, cache] = [["newest length", view, id, claim], useQueryClient()];
  /** Tries only once, so that its caller can show each failure. */
  const refresh = async () => {
    const newest = await queryFn();
    cache.setQueryData(queryKey, newest);
    return newest;
  };
  return { ...useQuery({ queryKey, queryFn, gcTime: 0 }), refresh };
}

/** The later run that has taken this one's name, if the user may read it. */
export function useSuccessor(run: Recording): Recording | undefined {
  const suffix = `~${run.claim?.slice(0, NAME_SUFFIX_DIGITS)}`;
  const name = run.name.endsWith(suffix) ? run.name.slice(0, -suffix.length) : undefined;
  const { data } = useQuery({
    queryKey: ["namesakes", name],
    queryFn: () => body(api.GET("/v1/recordings", { params: { query: { of: name } } })),
    enabled: !!name,
    staleTime: 0,
  });
  return data?.recordings.find(
    (one) => one.name === name && one.owner === run.owner && started(one) >= started(run),
  );
}

/** The newest length of the address's run, whose claim it adds there: a name moves on, and an ID expires. */
export function useAddressedRun(id: string) {
  const [{ claim }, added] = [useAddress().settings, useRef<string>(undefined)];
  const request = useNewestLength(id, claim === added.current ? undefined : claim);
  const run = request.data;
  const own = run && !run.earlier && (mayGrow(run) || run.id !== id) ? run.claim : undefined;
  useEffect(() => {
    if (claim || !own) return;
    added.current = own;
    adjust({ claim: own });
  }, [claim, own]);
  return request;
}
