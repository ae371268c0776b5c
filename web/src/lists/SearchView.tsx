// One search of many recordings. It says how far it has come, since finding nothing means little before its end.

import { useInfiniteQuery, useQueryClient } from "@tanstack/react-query";
import { type FormEvent, useEffect, useRef } from "react";
import { amended, go, type Settings, useAddress } from "../address";
import { api, body, type Schemas } from "../api/client";
import { Shown } from "../bytes/Shown";
import { keyOf } from "../bytes/selection";
import { Choice, MatchChoice } from "../parts/Choice";
import { Awaiting, Notice, Working } from "../parts/Notice";
import { UnknownPeers } from "../parts/UnknownPeers";
import { searchIn, sideIn } from "../recording/filter";
import { counted } from "../words";

type Page = Schemas["ManyEventsPage"];

/** A search goes on by itself until it has found this many. */
const EVENTS_WANTED = 50;
const CACHE_KEY = "many-events";
const PAGES_AT_ONCE = 128;
const FIELDS = {
  names: ["Names", "shop-*"],
  labels: ["Labels", "service=gateway"],
  expect: ["Expect", "shop-eu,shop-us"],
  peer: ["Peer", "any"],
  since: ["From", "2026-03-02"],
  until: ["To", "2026-03-02 11:45"],
};

function useSearchOfMany(settings: Settings) {
  const { names, labels, expect, since, until, text, peer } = settings;
  const query = { ...searchIn(settings), names, labels, expect, from: since, to: until };
  const request = useInfiniteQuery({
    queryKey: [CACHE_KEY, query],
    queryFn: async ({ pageParam: start, signal }) => {
      const params = { query: { ...query, start, pages: PAGES_AT_ONCE } };
      const first = await body(api.GET("/v1/events", { params, signal }));
      return [first, ...(first.following ?? [])];
    },
    initialPageParam: undefined as string | undefined,
    getNextPageParam: (pages) => pages.at(-1)?.next,
    enabled: !!(text || peer),
    gcTime: 0,
  });
  const { data, hasNextPage, isFetching, isError, fetchNextPage } = request;
  const all = data?.pages.flat().flatMap((page) => [...page.earlier_parts, ...page.events]) ?? [];
  const events = new Map(all.map((event) => [`${event.recording}/${keyOf(event)}`, event]));
  const shouldGoOn = hasNextPage && !isFetching && !isError && events.size < EVENTS_WANTED;
  useEffect(() => {
    if (data && shouldGoOn) fetchNextPage();
  }, [data, shouldGoOn, fetchNextPage]);
  return { request, events };
}

export function SearchView() {
  const { settings } = useAddress();
  const { request, events } = useSearchOfMany(settings);
  const pages = request.data?.pages.flat();
  return (
    <main>
      <title>Search · Contrail</title>
      <h1>Search many recordings</h1>
      <Fields />
      {request.isEnabled && <Awaiting request={request} doing="Searching" />}
      {pages && <Coverage pages={pages} found={events.size} />}
      <UnknownPeers pages={pages} />
      {[...events].map(([key, event]) => (
        <Shown key={key} recording={event.recording ?? ""} event={event} />
      ))}
      {request.isFetchingNextPage && <Working>Searching</Working>}
      {request.hasNextPage && !request.isFetching && (
        <button type="button" className="more" onClick={() => request.fetchNextPage()}>
          Search on
        </button>
      )}
    </main>
  );
}

function Fields() {
  const [{ settings }, form] = [useAddress(), useRef<HTMLFormElement>(null)];
  const cache = useQueryClient();
  const apply = (changes?: Settings) => {
    const typed = Object.fromEntries(new FormData(form.current ?? undefined)) as Settings;
    const [before, after] = [amended({}), amended({ ...typed, ...changes })];
    // Runs grow and begin, so the same search may find more this time.
    if (after === before) cache.resetQueries({ queryKey: [CACHE_KEY] });
    else go(after);
  };
  const submit = (event: FormEvent) => {
    event.preventDefault();
    apply();
  };
  const input = (name: string) => ({ name, defaultValue: settings[name], spellCheck: false });
  const side = sideIn(settings.side);
  return (
    <form
      key={JSON.stringify(settings)}
      ref={form}
      className="search row"
      aria-label="Search"
      onSubmit={submit}
    >
      <input {...input("text")} size={40} aria-label="Text" placeholder="Text in an event" />
      <MatchChoice value={settings.match} onChange={(match) => apply({ match })} />
      <Choice
        label="Side"
        options={["both", "inputs", "outputs"]}
        value={side ? `${side}s` : "both"}
        onChange={(choice) => apply({ side: sideIn(choice.slice(0, -1)) })}
      />
      {Object.entries(FIELDS).map(([name, [label, example]]) => (
        <label key={name}>
          {label} <input {...input(name)} size={14} placeholder={example} />
        </label>
      ))}
      <button type="submit">Search</button>
    </form>
  );
}

function Coverage({ pages, found }: { pages: Page[]; found: number }) {
  const recordings = new Map(
    pages.flatMap(({ recording }) => (recording ? [[recording.name, recording]] : [])),
  );
  if (!recordings.size) return <Notice title="No recording fits">So nothing was searched.</Notice>;
  const failed = pages.filter((page) => page.failure);
  const caveat = (words: string, holds: (page: Page) => unknown) => {
    const names = [...new Set(pages.filter(holds).map((page) => page.recording?.name))];
    return names.length > 0 && `${words}: ${names.join(", ")}. `;
  };
  const last = pages.at(-1);
  const all = counted(recordings.size + (last?.recordings_left ?? 0), "recording");
  return (
    <section aria-label="Coverage">
      <p>
        <strong>{counted(found, "event")}</strong>{" "}
        {last?.next
          ? `so far. The search has come to number ${recordings.size} of ${all}.`
          : `in ${failed.length ? `${recordings.size - failed.length} of` : "all of"} ${all}.`}{" "}
        {caveat("Searched only as far as they have been saved", (page) => page.unsaved_after)}
        {caveat("The starts of these have expired", (page) => page.expired_before)}
      </p>
      {failed.map(({ recording, failure }) => (
        <Notice key={recording?.name} title={`${recording?.name} was not searched`}>
          {failure?.message}
        </Notice>
      ))}
    </section>
  );
}
