import { useMutation, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { link } from "../address";
import { api, body, type QueryStatus } from "../api/client";
import { isEverything, type Question, questionOf, sentence } from "../api/question";
import { State, secondsTaken } from "../lists/QueryTable";
import { useAsk } from "../parts/Asking";
import { Choice, PolicyChoice } from "../parts/Choice";
import { Awaiting, Notice, Problem } from "../parts/Notice";
import { useRecording } from "../recording/RecordingView";
import { counted, duration } from "../words";
import { Answer } from "./Answer";
import { Download } from "./Download";
import { Editor } from "./Editor";
import { Picture } from "./Picture";
import { Running } from "./Running";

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
  const cancel = useMutation({
    mutationFn: () => body(api.POST("/v1/queries/{id}/cancel", { params })),
    onSuccess: () => request.refetch(),
  });
  const status = request.data;
  return (
    <main className="fills">
      {status && <Heading status={status} />}
      <Awaiting request={request} doing="Looking up the query" />
      {cancel.error && <Problem thrown={cancel.error} />}
      {status?.state === "running" && <Running status={status} onCancel={() => cancel.mutate()} />}
      {status && <Outcome status={status} />}
    </main>
  );
}

function Heading({ status }: { status: QueryStatus }) {
  const [ask, question] = [useAsk(), questionOf(status)];
  const [isEditing, setEditing] = useState(false);
  const [isDownloading, setDownloading] = useState(false);
  const name = useRecording(status.recording).data?.name || status.recording.slice(0, 12);
  const vary = (changes: Partial<Question>) => ask(status.recording, { ...question, ...changes });
  const { progress, answer, attempts } = status;
  const facts = [
    `asked by ${status.user}`,
    answer && `${counted(answer.rows, "row")} in ${duration(secondsTaken(status))}`,
    answer && progress && `${progress.warmth}, ${progress.core_seconds.toFixed(1)} core-seconds`,
    attempts > 1 && `taken over ${counted(attempts - 1, "time")}`,
  ];
  return (
    <>
      <title>{`${sentence(question)} · Contrail`}</title>
      <div className="row">
        <div className="grows">
          <h1>{sentence(question)}</h1>
          <p className="dim facts">
            <State status={status} /> <a href={link(`/recordings/${status.recording}`)}>{name}</a> ·{" "}
            {facts.filter(Boolean).join(" · ")}
          </p>
        </div>
        <span className="dim">Policy</span>
        <PolicyChoice value={question.policy} onChange={(policy) => vary({ policy })} />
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
        {answer && (
          <button
            type="button"
            aria-expanded={isDownloading}
            onClick={() => setDownloading(!isDownloading)}
          >
            Download
          </button>
        )}
      </div>
      {isDownloading && answer && <Download status={status} />}
      {isEditing && <Editor status={status} />}
    </>
  );
}

function Outcome({ status }: { status: QueryStatus }) {
  const [ask, question] = [useAsk(), questionOf(status)];
  const offer = (label: string, changes: Partial<Question>) => (
    <button type="button" onClick={() => ask(status.recording, { ...question, ...changes })}>
      {label}
    </button>
  );
  if (status.error) {
    const isCoarserBetter = status.error.code === "answer_too_large" && question.grain === "byte";
    const next = isCoarserBetter
      ? offer("Ask about whole events", { grain: "event" })
      : offer("Ask again", {});
    return <Problem thrown={status.error} actions={next} />;
  }
  if (status.answer?.rows === "0") {
    const { looser, reason } = WHY_EMPTY[question.policy];
    const isNarrowed = !isEverything(question.sources) && !isEverything(question.sinks);
    const actions = (
      <>
        {looser && offer(`Ask again under ${looser}`, { policy: looser })}
        {isNarrowed && offer("Ask about all inputs", { sources: [{}] })}
        <a href={link(`/recordings/${status.recording}`)}>Choose other bytes</a>
      </>
    );
    return (
      <Notice title={`Nothing flows here under ${question.policy}`} actions={actions}>
        {reason}
      </Notice>
    );
  }
  return (
    <>
      {status.answer && <Picture status={status} />}
      <Answer status={status} />
    </>
  );
}

const WHY_EMPTY = {
  copy: {
    looser: "data",
    reason:
      "Under copy a byte must arrive unchanged, so even a number that was parsed and printed again leaves no trace. The policy data follows arithmetic too.",
  },
  data: {
    looser: "table",
    reason:
      "A table look-up hides a flow from data: the input picks an entry, but none of its bytes are in that entry. The policy table follows it. The bytes may also be the program's own constants.",
  },
  table: {
    looser: undefined,
    reason:
      "Branches were not followed, nor look-ups in anything but constants. An input that only decides what happens leaves no trace. The bytes may also be the program's own constants.",
  },
  index: {
    looser: undefined,
    reason:
      "No policy follows more than this one. An input that only decides a branch leaves no trace, and neither do the program's own constants. Try the bytes around these, or the whole event.",
  },
} as const;
