import { useInfiniteQuery } from "@tanstack/react-query";
import { useEffect, useMemo, useState } from "react";
import { link, useAddress } from "../address";
import { api, body, type Excerpt, IS_LOCAL, type Recording } from "../api/client";
import { mayGrow, useAddressedRun, useSuccessor } from "../api/recordings";
import { keyOf } from "../bytes/selection";
import { Expired } from "../parts/Expired";
import { Awaiting } from "../parts/Notice";
import { RunClock, timesOf, useClock } from "../parts/time";
import { UnsavedSuccessor } from "../parts/UnsavedSuccessor";
import { clockOf, counted, day, moment, rough } from "../words";
import { EventList } from "./EventList";
import { SearchFields, useFields } from "./fields";
import { searchIn } from "./filter";
import { Graphs } from "./Graphs";
import { Inspector } from "./Inspector";
import { SearchBar } from "./SearchBar";
import { Timeline } from "./Timeline";

/** A search goes on by itself until it has found this many. */
const EVENTS_WANTED = 50;

/** A text that is split over events lists them all on the page where it ends, so some come twice. */
function merged(events: Excerpt[]): Excerpt[] {
  const firstOfEach = new Map(events.toReversed().map((event) => [keyOf(event), event]));
  return [...firstOfEach.values()].sort((one, other) =>
    Number(BigInt(one.instruction) - BigInt(other.instruction)),
  );
}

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
  const events = useMemo(
    () => merged(data?.pages.flatMap((page) => [...page.earlier_parts, ...page.events]) ?? []),
    [data],
  );
  const shouldGoOn = hasNextPage && !isFetching && !isError && events.length < EVENTS_WANTED;
  useEffect(() => {
    if (data && shouldGoOn) fetchNextPage();
  }, [data, shouldGoOn, fetchNextPage]);
  return { request, events };
}

export type Search = ReturnType<typeof useSearch>;

/** An address that loses its claim was entered anew, and means whichever run has the name now. */
export function RecordingView({ id }: { id: string }) {
  const { claim } = useAddress().settings;
  const [visit, setVisit] = useState({ claim, count: 0 });
  if (claim !== visit.claim) setVisit({ claim, count: visit.count + (visit.claim ? 1 : 0) });
  return <Run key={visit.count} id={id} />;
}

function Run({ id }: { id: string }) {
  const request = useAddressedRun(id);
  const earlier = request.data?.earlier;
  const recording = earlier ?? request.data;
  const clock = useMemo(() => clockOf(recording), [recording]);
  if (!recording) {
    return (
      <main>
        <Awaiting request={request} doing="Opening the recording" />
      </main>
    );
  }
  // A run that was opened by its name may have lost that since.
  const mayChange = mayGrow(recording) || recording.id !== id;
  const refresh = async () => (mayChange && !earlier ? request.refresh() : recording);
  return (
    <RunClock value={clock}>
      <SearchFields recording={recording} refresh={refresh}>
        <Opened recording={recording} later={earlier && request.data} />
      </SearchFields>
    </RunClock>
  );
}

/** `later` is the newest length of the run, unless that is the one shown. */
function Opened({ recording, later }: { recording: Recording; later?: Recording }) {
  const { id, name, facts, first_time, last_time } = recording;
  const [{ settings }, clock, search] = [useAddress(), useClock(), useSearch(id)];
  const { unapplied } = useFields();
  const times = timesOf({ from: first_time ?? "0", to: last_time ?? "0" });
  const successor = useSuccessor(later ?? recording);
  const chosen = search.events.find((event) => keyOf(event) === settings.event);
  return (
    <main className="fills">
      <title>{`${name || "Recording"} · Contrail`}</title>
      <div className="heading">
        <h1>{name || id.slice(0, 12)}</h1>
        <p className="dim">
          {day(times.from)} {moment(times.from, "minutes")} to {clock.moment(times.to, "minutes")}{" "}
          UTC · {rough(facts.instructions)} instructions · {counted(facts.inputs, "input")} ·{" "}
          {counted(facts.outputs, "output")}
          {facts.end === "fault" && " · ended in a fault"}
          {facts.clock_lead &&
            ` · its clock was set back, so filters by time end ${Math.ceil(Number(facts.clock_lead) / 1e9)} s later`}
          {" · "}
          <a href={link(`/leaks/${id}`, { claim: settings.claim })}>Leaks</a>
        </p>
      </div>
      {successor && <Replaced by={successor} />}
      <UnsavedSuccessor run={later ?? recording} />
      {mayGrow(recording) && (
        <Unfinished
          until={clock.moment(times.to)}
          later={later}
          isOver={!!(later ?? recording).over_by}
        />
      )}
      <Expired keptFrom={facts.kept_from} />
      <Graphs key={id} id={id} />
      <Timeline
        id={id}
        all={times}
        search={unapplied ? { ...search, events: [] } : search}
        chosen={chosen}
      />
      <SearchBar all={times} />
      <div className="split">
        {unapplied ? (
          <section className="panel scrolls" aria-label="Events">
            <Awaiting request={unapplied} doing="Searching" />
          </section>
        ) : (
          <EventList search={search} instructions={facts.instructions} />
        )}
        <Inspector id={id} hasCrashed={facts.end === "fault"} />
      </div>
    </main>
  );
}

const Replaced = ({ by: { name, claim } }: { by: Recording }) => (
  <p role="note">
    <strong>A later run has taken this one's name.</strong>{" "}
    <a href={link(`/recordings/${encodeURIComponent(name)}`, { claim })}>Open {name}</a>
  </p>
);

type UnfinishedProps = { until: string; later?: Recording; isOver: boolean };

const Unfinished = ({ until, later, isOver }: UnfinishedProps) => (
  <p role="note">
    <strong>
      {isOver
        ? "This run's recorder is gone, and its end has not been saved."
        : "This run is still being recorded, or was cut short."}
    </strong>{" "}
    It is shown up to {until}.{" "}
    {later ? (
      <a href={link(`/recordings/${later.id}`, { claim: later.claim })}>
        Open its newest part, which begins later
      </a>
    ) : IS_LOCAL ? (
      "Start contrail ui again to see what has been saved since."
    ) : (
      "Each search takes in what has been saved since."
    )}
  </p>
);
