import { useQuery } from "@tanstack/react-query";
import { amended, go, link, useAddress } from "../address";
import { askedIn, boundsOf } from "../answer/Flow";
import { api, body, type QueryStatus } from "../api/client";
import { questionOf, sentence } from "../api/question";
import { useRecording } from "../api/recordings";
import { Choice } from "../parts/Choice";
import { Awaiting, Notice } from "../parts/Notice";
import { clockOf, digits, duration, wallClock } from "../words";
import { useRecordings } from "./RecordingsView";

const STATES = ["running", "done", "failed", "cancelled"] as const;
/** Each look reads a page of records from etcd. */
const POLL_MILLISECONDS = 5000;

export const secondsTaken = (status: QueryStatus) =>
  Math.max(
    0,
    Number(status.ended_unix_milliseconds ?? Date.now()) -
      Number(status.submitted_unix_milliseconds),
  ) / 1000;

export const State = ({ status }: { status: QueryStatus }) => (
  <span className={`state ${status.state}`}>{status.state}</span>
);

export function QueriesView() {
  return (
    <main>
      <title>Queries · Contrail</title>
      <QueryTable Title="h1" />
    </main>
  );
}

export function QueryTable({ Title }: { Title: "h1" | "h2" }) {
  const { settings } = useAddress();
  const query = {
    state: STATES.find((one) => one === settings.state),
    user: settings.user,
    after: settings.after,
  };
  const request = useQuery({
    queryKey: ["queries", query],
    queryFn: ({ signal }) => body(api.GET("/v1/queries", { params: { query }, signal })),
    staleTime: 0,
    refetchInterval: POLL_MILLISECONDS,
  });
  const { queries, next } = request.data ?? {};
  return (
    <>
      <div className="row">
        <Title className="grows">Queries{query.user && ` by ${query.user}`}</Title>
        {query.user && <a href={amended({ user: "" })}>Everyone's</a>}
        {query.after && <a href={amended({ after: "" })}>Newest</a>}
        {next && <a href={amended({ after: next })}>Older</a>}
        <Choice
          label="State"
          options={["all", ...STATES]}
          value={query.state ?? "all"}
          onChange={(state) => go(amended({ state: state === "all" ? "" : state, after: "" }))}
        />
      </div>
      <Awaiting request={request} doing="Listing the queries" />
      {queries?.length === 0 && (
        <Notice title={next ? "None of these recent queries fits" : "There are no such queries"}>
          To ask one, open <a href={link("/recordings")}>a recording</a> and select some bytes of an
          event.
        </Notice>
      )}
      {!!queries?.length && <Rows queries={queries} />}
    </>
  );
}

function Rows({ queries }: { queries: QueryStatus[] }) {
  const recordings = new Map(useRecordings().data?.recordings.map((one) => [one.id, one]));
  return (
    <table className="panel" aria-label="Queries">
      <thead>
        <tr>
          <th>Question</th>
          <th>Policy</th>
          <th>Recording</th>
          <th>User</th>
          <th>Asked</th>
          <th>State</th>
          <th className="number">Time</th>
          <th className="number">Rows</th>
        </tr>
      </thead>
      <tbody>
        {queries.map((status) => (
          <tr key={status.id}>
            <td className="wraps">
              <a href={link(`/queries/${status.id}`)}>
                {sentence(askedIn(status), clockOf(recordings.get(status.recording)))}
                {status.across && ` Across services. ${boundsOf(status)}`}
              </a>
            </td>
            <td>{questionOf(status).policy}</td>
            <td>
              {recordings.get(status.recording)?.name || <NameOfLength id={status.recording} />}
            </td>
            <td>
              <a href={amended({ user: status.user, after: "" })}>{status.user}</a>
            </td>
            <td className="dim">{wallClock(status.submitted_unix_milliseconds)}</td>
            <td>
              <State status={status} />
            </td>
            <td className="number">{duration(secondsTaken(status))}</td>
            <td className="number">
              {status.answer?.on_demand && "about "}
              {status.answer && !status.across && digits(status.answer.rows)}
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** The list of recordings has only the newest lengths of a growing run. */
const NameOfLength = ({ id }: { id: string }) => useRecording(id).data?.name || id.slice(0, 12);
