// An ID names one length of a run. While the run is being recorded, each new length has a new ID.

import { useQuery } from "@tanstack/react-query";
import { useRef } from "react";
import { api, body, type Recording } from "./client";

const describe = (id: string) => body(api.GET("/v1/recordings/{id}", { params: { path: { id } } }));

export const mayGrow = ({ facts }: Recording) => facts.end === "cut_short";

/** Several runs may share an ID, and a name passes from run to run. Only a claim is always one run. */
async function newestLength(id: string, claim?: string): Promise<Recording> {
  const named = claim ? undefined : await describe(id);
  if (named && !mayGrow(named)) return named;
  const list = await body(api.GET("/v1/recordings", { params: { query: { of: named?.name } } }));
  const newest = list.recordings.find((one) => one.claim === (claim || named?.claim)) ?? named;
  if (!newest) throw { code: "unknown_recording", message: "that run is not among yours to read" };
  return { ...newest, ...newest.fresh };
}

export const useRecording = (id: string) =>
  useQuery({ queryKey: ["recording", id], queryFn: () => describe(id) });

/** All that is saved of the run, as of when the view was opened or last refreshed. */
export function useNewestLength(id: string, claim?: string) {
  const opened = useRef<Recording>(undefined);
  const queryFn = async () => {
    opened.current = await newestLength(id, claim ?? opened.current?.claim);
    return opened.current;
  };
  return useQuery({ queryKey: ["newest length", id, claim], queryFn, gcTime: 0 });
}
