// Whose secrets reached somebody else. The server finds the secrets, follows them and compares the customers.

import { useInfiniteQuery, useQuery } from "@tanstack/react-query";
import { type FormEvent, useEffect, useMemo } from "react";
import { amended, go, link, pair, type Settings, useAddress } from "../address";
import { api, body, IS_LOCAL, type QueryStatus, type Recording, type Schemas } from "../api/client";
import { POLICIES, USUAL_POLICY } from "../api/question";
import { mayGrow, useAddressedRun } from "../api/recordings";
import { Shown } from "../bytes/Shown";
import { Expired } from "../parts/Expired";
import { Awaiting, Working } from "../parts/Notice";
import { RunClock } from "../parts/time";
import { UnsavedSuccessor } from "../parts/UnsavedSuccessor";
import { clockOf, counted } from "../words";

type Leak = Schemas["Leak"];
type LeakQuestion = Schemas["LeakQuestion"];

/** The list goes on by itself until it has this many. */
const LEAKS_WANTED = 100;
const POLL_MILLISECONDS = 200;
const FRAMINGS = ["http", "lines"] as const;

const policyIn = ({ policy }: Settings) => POLICIES.find((one) => one === policy) ?? USUAL_POLICY;

export function leakQuestionIn(settings: Settings): LeakQuestion {
  const field = settings.field || undefined;
  const framing = field ? FRAMINGS.find((one) => one === settings.framing) : undefined;
  const [requests, replies] = [settings.requests, settings.replies].map(
    (it) => (field && !framing && it) || undefined,
  );
  const [unnamed, ignore_case] = [!!settings.unnamed, !!settings.ignore_case];
  return { secret: settings.secret ?? "", field, framing, requests, replies, unnamed, ignore_case };
}

export function LeaksView({ id }: { id: string }) {
  const [{ settings }, request] = [useAddress(), useAddressedRun(id)];
  const recording = request.data?.earlier ?? request.data;
  const clock = useMemo(() => clockOf(recording), [recording]);
  const submit = (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    const typed = Object.fromEntries(new FormData(event.currentTarget)) as Settings;
    go(amended({ unnamed: "", input: "", output: "", ...typed }));
    if (recording && mayGrow(recording)) request.refetch();
  };
  return (
    <main>
      <title>Leaks · Contrail</title>
      <h1>Whose secrets reached somebody else{recording?.name && ` in ${recording.name}`}?</h1>
      <form key={JSON.stringify(settings)} className="search row" onSubmit={submit}>
        <LeakFields settings={settings} />
        <button type="submit">Find leaks</button>
        {!IS_LOCAL && recording && (
          <a href={link("/watches", { ...settings, name: recording.name })}>Watch for these</a>
        )}
      </form>
      <Awaiting request={request} doing="Opening the recording" />
      <UnsavedSuccessor run={request.data} />
      <Expired keptFrom={recording?.facts.kept_from} />
      {recording && settings.secret && (
        <RunClock value={clock}>
          <Asked recording={recording} />
        </RunClock>
      )}
    </main>
  );
}

export function LeakFields({ settings }: { settings: Settings }) {
  const input = (name: string) => ({ name, defaultValue: settings[name], spellCheck: false });
  return (
    <>
      <label title="A regular expression. The first group of each match in an input is a secret.">
        Secret <input {...input("secret")} size={26} placeholder="card=(\d{16})" required />
      </label>
      <label title="A regular expression. Its first group names each message's customer.">
        Customer <input {...input("field")} size={22} placeholder="customer=(\w+)" />
      </label>
      <label title="Unless it is known, an event could belong to any customer of its connection.">
        Framing{" "}
        <select name="framing" defaultValue={settings.framing}>
          <option value="">unknown</option>
          {FRAMINGS.map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
      </label>
      <label title="Also count the flows of which an end names no customer, such as those into a log.">
        <input type="checkbox" name="unnamed" defaultChecked={!!settings.unnamed} /> Unnamed too
      </label>
    </>
  );
}

function Asked({ recording }: { recording: Recording }) {
  const { settings } = useAddress();
  const question = leakQuestionIn(settings);
  const [sources, sinks] = [settings.input, settings.output].map((it) => [{ events: pair(it) }]);
  const submission = {
    recording: recording.id,
    query: { sources, sinks, policy: policyIn(settings) },
    matching: { expression: question.secret, ignore_case: question.ignore_case, may_widen: true },
  };
  const request = useQuery({
    queryKey: ["leaks-query", submission],
    queryFn: () => body(api.POST("/v1/queries", { body: submission })),
    gcTime: 0,
  });
  return request.data ? (
    <Found status={request.data} question={question} />
  ) : (
    <Awaiting request={request} doing="Finding the secrets" />
  );
}

function Found({ status, question }: { status: QueryStatus; question: LeakQuestion }) {
  const request = useInfiniteQuery({
    queryKey: ["leaks", status.id, question],
    queryFn: ({ pageParam: first_sink, signal }) => {
      const params = { path: { id: status.id }, query: { first_sink } };
      return body(api.POST("/v1/queries/{id}/leaks", { params, body: question, signal }));
    },
    initialPageParam: "0",
    getNextPageParam: (page) => page.next_sink,
    gcTime: 0,
  });
  const { data, hasNextPage, isFetching, isError, fetchNextPage } = request;
  const leaks = data?.pages.flatMap((page) => page.leaks) ?? [];
  const shouldGoOn = hasNextPage && !isFetching && !isError && leaks.length < LEAKS_WANTED;
  useEffect(() => {
    if (!data || !shouldGoOn) return;
    const timer = setTimeout(fetchNextPage, data.pages.at(-1)?.growing ? POLL_MILLISECONDS : 0);
    return () => clearTimeout(timer);
  }, [data, shouldGoOn, fetchNextPage]);
  const count = leaks.reduce((sum, leak) => sum + 1 + Number(leak.further_inputs), 0);
  const unnamed = data?.pages.reduce((sum, page) => sum + Number(page.unnamed_outputs), 0);
  return (
    <>
      <Awaiting request={request} doing="Following the secrets" />
      {data && (
        <section aria-label="Count">
          <p>
            <strong>
              {counted(count, question.field ? "leak" : "flow")}
              {hasNextPage && " so far"}.
            </strong>{" "}
            {!!unnamed && `Left out, since they name no customer: ${counted(unnamed, "output")}. `}
            {status.not_followed} <a href={link(`/queries/${status.id}`)}>The whole answer</a>
          </p>
        </section>
      )}
      {leaks.map((leak) => (
        <section key={`${leak.output.number}/${leak.input.number}`} aria-label="Leak">
          <h2>{headingOf(leak)}</h2>
          <Shown recording={status.recording} event={leak.input} />
          <Shown recording={status.recording} event={leak.output} />
          {leak.further_inputs !== "0" && (
            <p role="note">
              This output has secrets of {counted(leak.further_inputs, "more input")}.
            </p>
          )}
        </section>
      ))}
      {(shouldGoOn || request.isFetchingNextPage) && <Working>Following the secrets</Working>}
      {hasNextPage && !isFetching && !shouldGoOn && (
        <button type="button" className="more" onClick={() => fetchNextPage()}>
          More
        </button>
      )}
    </>
  );
}

function headingOf({ kind, from, to }: Leak): string {
  if (!from.length && !to.length) return "A secret reached an output";
  const [owner, reader] = [from, to].map((names) => names.join(" or ") || "no named customer");
  return `${kind === "possible" ? "Possibly a leak: a" : "A"} secret of ${owner} reached ${reader}`;
}
