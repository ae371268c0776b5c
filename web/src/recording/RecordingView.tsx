import { useInfiniteQuery, useQuery } from "@tanstack/react-query";
import { useEffect, useMemo } from "react";
import { useAddress } from "../address";
import { api, body } from "../api/client";
import { keyOf } from "../bytes/selection";
import { Awaiting } from "../parts/Notice";
import { timesOf } from "../parts/time";
import { counted, day, moment, rough } from "../words";
import { EventList } from "./EventList";
import { searchIn } from "./filter";
import { Graphs } from "./Graphs";
import { Inspector } from "./Inspector";
import { SearchBar } from "./SearchBar";
import { Timeline, useTimeline } from "./Timeline";

/** A search goes on by itself until it has found this many. */
const EVENTS_WANTED = 50;

export const useRecording = (id: string) =>
  useQuery({
    queryKey: ["recording", id],
    queryFn: () => body(api.GET("/v1/recordings/{id}", { params: { path: { id } } })),
  });

function useSearch(id: string) {
  const search = searchIn(useAddress().settings);
  const request = useInfiniteQuery({
    queryKey: ["events", id, search],
    queryFn: ({ pageParam: start, signal }) => {
      const params = { path: { id }, query: { ...search, start } };
      return body(api.GET("/v1/recordings/{id}/events", { params, signal }));
    },
    initialPageParam: "0",
    getNextPageParam: (page) => page.next,
  });
  const { data, hasNextPage, isFetching, isError, fetchNextPage } = request;
  const events = useMemo(() => data?.pages.flatMap((page) => page.events) ?? [], [data]);
  const shouldGoOn = hasNextPage && !isFetching && !isError && events.length < EVENTS_WANTED;
  useEffect(() => {
    if (data && shouldGoOn) fetchNextPage();
  }, [data, shouldGoOn, fetchNextPage]);
  return { request, events };
}

export type Search = ReturnType<typeof useSearch>;

export function RecordingView({ id }: { id: string }) {
  const { settings } = useAddress();
  const [recording, all, search] = [useRecording(id), useTimeline(id, {}), useSearch(id)];
  if (!recording.data || !all.data) {
    return (
      <main>
        <Awaiting request={recording.data ? all : recording} doing="Opening the recording" />
      </main>
    );
  }
  const { name, facts } = recording.data;
  const times = timesOf(all.data);
  const chosen = search.events.find((event) => keyOf(event) === settings.event);
  return (
    <main className="fills">
      <title>{`${name || "Recording"} · Contrail`}</title>
      <div className="heading">
        <h1>{name || id.slice(0, 12)}</h1>
        <p className="dim">
          {day(times.from)}, {moment(times.from, "minutes")} to {moment(times.to, "minutes")} UTC ·{" "}
          {rough(facts.instructions)} instructions · {counted(facts.inputs, "input")} ·{" "}
          {counted(facts.outputs, "output")}
          {facts.end === "fault" && " · ended in a fault"}
          {facts.end === "cut_short" && " · still being recorded, or cut short"}
        </p>
      </div>
      <Graphs key={id} id={id} />
      <Timeline id={id} all={times} matches={settings.text ? search.events : []} chosen={chosen} />
      <SearchBar all={times} />
      <div className="split">
        <EventList search={search} instructions={facts.instructions} />
        <Inspector id={id} hasCrashed={facts.end === "fault"} />
      </div>
    </main>
  );
}
