// A stored answer whose recording is gone. Only the positions or numbers in its rows are left.

import { useQuery } from "@tanstack/react-query";
import type { QueryStatus } from "../api/client";
import { questionOf } from "../api/question";
import { Awaiting, Notice } from "../parts/Notice";
import { counted } from "../words";
import { isSurelyTooLarge, linesOf } from "./table";

const ROWS_MAX = 1000;

export function BareRows({ status }: { status: QueryStatus }) {
  const enabled = !isSurelyTooLarge(status);
  const request = useQuery({
    queryKey: ["rows", status.id],
    queryFn: ({ signal }) => linesOf(status.id, signal),
    enabled,
  });
  const rows = request.data?.slice(0, ROWS_MAX).map((line) => line.split("\t"));
  const more = Number(status.answer?.rows) - ROWS_MAX;
  return (
    <>
      <Notice title="The events of this answer have expired, or were deleted">
        Its rows are left, with{" "}
        {questionOf(status).grain === "byte" ? "the positions of bytes" : "the numbers of events"}.
        The command line reads all of them: <code>contrail results {status.id}</code>
      </Notice>
      {enabled && <Awaiting request={request} doing="Reading the answer" />}
      {rows && (
        <div className="scrolls">
          <table className="panel" aria-label="Rows">
            <thead>
              <tr>
                <th>Sink</th>
                <th>Sources</th>
              </tr>
            </thead>
            <tbody>
              {rows.map(([sink, sources]) => (
                <tr key={sink}>
                  <td>{sink}</td>
                  <td className="wraps">{sources?.replaceAll(",", ", ")}</td>
                </tr>
              ))}
            </tbody>
          </table>
          {more > 0 && <p className="end dim">And {counted(more, "more row")}.</p>}
        </div>
      )}
    </>
  );
}
