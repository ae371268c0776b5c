import { useMutation, useQuery, useQueryClient } from "@tanstack/react-query";
import { type ReactNode, useEffect, useMemo, useState } from "react";
import { adjust, link, useAddress, whole } from "../address";
import { api, body, IS_LOCAL, type QueryStatus } from "../api/client";
import { onlyEvent, type Question, questionOf, sentence } from "../api/question";
import { mayGrow, useIsGone, useNewestLength, useRecording } from "../api/recordings";
import { State, secondsTaken } from "../lists/QueryTable";
import { useAsk } from "../parts/Asking";
import { Choice, PolicyChoice } from "../parts/Choice";
import { Expired } from "../parts/Expired";
import { Awaiting, Notice, Problem } from "../parts/Notice";
import { RunClock, useClock } from "../parts/time";
import { sideIn } from "../recording/filter";
import { clockOf, counted, duration, size, wallClock } from "../words";
import { Answer } from "./Answer";
import { BareRows } from "./BareRows";
import { Decisions } from "./Decisions";
import { Details } from "./Details";
import { Download } from "./Download";
import { Editor } from "./Editor";
import { Empty } from "./Empty";
import { askedIn, boundsOf, directionOf, Flow } from "./Flow";
import { Later } from "./Later";
import { Picture } from "./Picture";
import { Running } from "./Running";
import { Sift } from "./Sift";
import { Value } from "./Value";

/** A warm query is over in moments, so the first looks come quickly. */
const pollMilliseconds = (looks: number) => Math.min(500, 50 * looks);

export function QueryView({ id }: { id: string }) {
  const params = { path: { id } };
  const request = useQuery({
    queryKey: ["status", id],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}", { params, signal })),
    refetchInterval: ({ state }) =>
      state.data?.state === "running" && pollMilliseconds(state.dataUpdateCount),
  });
  const cache = useQueryClient();
  // Each visit asks again, since the user may no longer be a reader.
  useEffect(
    () => () => cache.removeQueries({ queryKey: ["status", id], type: "inactive" }),
    [cache, id],
  );
  const cancel = useMutation({
    mutationFn: () => body(api.POST("/v1/queries/{id}/cancel", { params })),
    onSuccess: () => request.refetch(),
  });
  const status = request.data;
  return (
    <main className="fills">
      {status && (
        <Dated status={status}>
          <Heading status={status} />
        </Dated>
      )}
      <Awaiting request={request} doing="Looking up the query" />
      {cancel.error && <Problem thrown={cancel.error} />}
      {status?.state === "running" && <Running status={status} onCancel={() => cancel.mutate()} />}
      {status && (
        <Dated status={status}>
          <Outcome status={status} />
        </Dated>
      )}
    </main>
  );
}

function Dated({ status, children }: { status: QueryStatus; children: ReactNode }) {
  const recording = useRecording(status.recording).data;
  return <RunClock value={useMemo(() => clockOf(recording), [recording])}>{children}</RunClock>;
}

function Heading({ status }: { status: QueryStatus }) {
  const [ask, question, { across }] = [useAsk(), askedIn(status), status];
  const [isEditing, setEditing] = useState(false);
  const [isDownloading, setDownloading] = useState(false);
  const [isDetailed, setDetailed] = useState(false);
  const name = useRecording(status.recording).data?.name || status.recording.slice(0, 12);
  const { about, list, variable, at } = useAddress().settings;
  const clock = useClock();
  const title = about ?? sentence(question, clock);
  const views = !across && viewsOf(question);
  const direction = !IS_LOCAL && directionOf(question);
  const vary = (changes: Partial<Question>) =>
    ask(status.recording, { ...question, ...changes }, about, { variable, at }, across);
  const widen = (where: string) =>
    ask(
      status.recording,
      question,
      about,
      { variable, at },
      direction && where !== "here" ? { direction, outside: across?.outside } : undefined,
    );
  const { progress, answer, attempts } = status;
  const facts = [
    `asked by ${status.user}`,
    across && `as of ${wallClock(status.submitted_unix_milliseconds)}`,
    answer && across && duration(secondsTaken(status)),
    answer && question.ends && duration(secondsTaken(status)),
    answer &&
      !across &&
      !question.ends &&
      `${answer.on_demand ? "about " : ""}${counted(answer.rows, "row")} in ${duration(secondsTaken(status))}`,
    answer &&
      !across &&
      progress &&
      `${progress.warmth}, ${progress.core_seconds.toFixed(1)} core-seconds`,
    attempts > 1 && `taken over ${counted(attempts - 1, "time")}`,
  ];
  return (
    <>
      <title>{`${title} · Contrail`}</title>
      <div className="row">
        <div className="grows">
          <h1>{title}</h1>
          <p className="dim facts">
            <State status={status} /> <a href={link(`/recordings/${status.recording}`)}>{name}</a> ·{" "}
            {facts.filter(Boolean).join(" · ")}
          </p>
        </div>
        <span className="dim">Policy</span>
        <PolicyChoice value={question.policy} onChange={(policy) => vary({ policy })} />
        {direction && (
          <Choice
            label="Services"
            options={["here", "across services"]}
            value={across ? "across services" : "here"}
            onChange={widen}
          />
        )}
        {!across && (
          <>
            <span className="dim">Grain</span>
            <Choice
              label="Grain"
              options={["byte", "event"]}
              value={question.grain}
              onChange={(grain) => vary({ grain })}
            />
            <button type="button" aria-expanded={isEditing} onClick={() => setEditing(!isEditing)}>
              Edit
            </button>
          </>
        )}
        <button type="button" aria-expanded={isDetailed} onClick={() => setDetailed(!isDetailed)}>
          Details
        </button>
        {/* It is there from the start, or the other buttons would move from under the pointer. */}
        {!across && (
          <button
            type="button"
            disabled={!answer}
            aria-expanded={isDownloading}
            onClick={() => setDownloading(!isDownloading)}
          >
            Download
          </button>
        )}
      </div>
      <p className="dim">
        {question.branches ? "What each decision read is traced under" : "Under"}{" "}
        <strong>{question.policy}</strong>. {status.not_followed}
        {question.grain === "event" &&
          " At the grain of events, all of an event is marked and counted if any of it takes part."}
      </p>
      {boundsOf(status) && (
        <p role="note" className="row">
          <span>
            <strong>This is not the whole flow.</strong> {boundsOf(status)}
          </span>
          <button type="button" onClick={() => widen("across services")}>
            Follow all of it
          </button>
        </p>
      )}
      <Expired keptFrom={status.kept_from} />
      {question.ends && (
        <p role="note" className="row">
          <span>This shows what takes part, and not which input reached which output.</span>
          <button type="button" onClick={() => vary({ ends: undefined })}>
            Ask for the ties
          </button>
        </p>
      )}
      {variable && <Value id={status.recording} name={variable} time={whole(at)} />}
      {views && answer && answer.rows !== "0" && (
        <div className="row">
          <Choice
            label="View"
            options={views}
            value={sideIn(list) ? `sift ${list}s` : views[0]}
            onChange={(view) =>
              adjust({ list: /sift (.*)s/.exec(view)?.[1], within: "", after: "" })
            }
          />
        </div>
      )}
      {isDetailed && <Details status={status} />}
      {isDownloading && answer && <Download status={status} />}
      {isEditing && <Editor status={status} />}
    </>
  );
}

const isByLine = ({ branches, grain, ends }: Question) => !!branches && grain === "event" && !ends;

function viewsOf(question: Question): [string, ...string[]] | undefined {
  if (question.sinks && question.ends) return ["sift outputs", "sift inputs"];
  if (question.sinks) return ["side by side", "sift inputs", "sift outputs"];
  return isByLine(question) ? ["by line", "sift inputs"] : undefined;
}

/** Whether the question was cut off where its recording ends. */
function reachesTheEnd(
  { sources, sinks, state, branches }: Question,
  instructions: bigint,
): boolean {
  if (state) return BigInt(state.at ?? instructions) >= instructions;
  if (branches) return !!onlyEvent(sources) && BigInt(branches[1]) + 1n >= instructions;
  return !onlyEvent(sinks);
}

/** An answer is about the length that its run had when it was asked. */
function Outgrown({ status }: { status: QueryStatus }) {
  const [ask, question, { about }] = [useAsk(), askedIn(status), useAddress().settings];
  const [asked, newest] = [
    useRecording(status.recording).data,
    useNewestLength(status.recording).data,
  ];
  if (!asked || !newest || !mayGrow(asked)) return null;
  // A flow onward goes through what was saved when it was asked, and its legs say what that lacks.
  if (status.across?.direction === "sinks") return null;
  if (!reachesTheEnd(question, BigInt(asked.facts.instructions))) return null;
  const { moment } = clockOf(newest);
  return (
    <p role="note" className="row">
      <span>
        <strong>This answer covers the run only up to {moment(asked.last_time ?? "0")}.</strong>{" "}
        {moment(newest.last_time ?? "0") === moment(asked.last_time ?? "0")
          ? "The run had not ended then."
          : `It is now saved up to ${moment(newest.last_time ?? "0")}.`}
      </span>
      {newest.id !== asked.id &&
        (question.sinks ? (
          <button
            type="button"
            onClick={() => ask(newest.id, question, about, undefined, status.across)}
          >
            Ask about all of it
          </button>
        ) : (
          <a href={link(`/recordings/${newest.id}`)}>Open all of it</a>
        ))}
    </p>
  );
}

function Outcome({ status }: { status: QueryStatus }) {
  const [ask, question] = [useAsk(), askedIn(status)];
  const offer = (label: string, changes: Partial<Question>) => (
    <button
      type="button"
      onClick={() =>
        ask(status.recording, { ...question, ...changes }, undefined, undefined, status.across)
      }
    >
      {label}
    </button>
  );
  if (status.error) return <Problem thrown={status.error} actions={offer("Ask again", {})} />;
  if (status.across)
    return status.answer ? (
      <>
        <Outgrown status={status} />
        <Flow status={status} />
      </>
    ) : null;
  const coarser = question.grain === "byte" && offer("Ask about whole events", { grain: "event" });
  return (
    <>
      {status.answer?.on_demand && (
        <Notice title="This answer is too large to store" actions={coarser}>
          It has an estimated {size(status.answer.bytes)} of text, and each part is computed as you
          look at it.{" "}
          {IS_LOCAL
            ? "Download says how to save all of it."
            : `The command line reads all of it: contrail expand ${status.id} --out FOLDER`}
        </Notice>
      )}
      <Outgrown status={status} />
      {status.answer && <Later status={status} />}
      <Rows status={status} />
    </>
  );
}

function Rows({ status }: { status: QueryStatus }) {
  const [question, { list }] = [questionOf(status), useAddress().settings];
  const isGone = useIsGone(status.recording);
  if (status.answer?.rows === "0") return <Empty status={status} />;
  if (status.answer && isGone) return <BareRows status={status} />;
  if (question.sinks) return <OfOutputs status={status} />;
  if (!status.answer) return null;
  return isByLine(question) && !list ? (
    <Decisions status={status} />
  ) : (
    <Sift status={status} side="input" />
  );
}

function OfOutputs({ status }: { status: QueryStatus }) {
  const { list } = useAddress().settings;
  const side = status.answer && sideIn(list);
  if (questionOf(status).ends)
    return status.answer ? (
      <>
        <Picture status={status} />
        <Sift status={status} side={side ?? "output"} />
      </>
    ) : null;
  return (
    <>
      {status.answer && !side && <Picture status={status} />}
      {side ? <Sift status={status} side={side} /> : <Answer status={status} />}
    </>
  );
}
