// The answer to a question about branches: its source lines, with the likeliest inputs first.

import { useQuery } from "@tanstack/react-query";
import { api, body, type QueryStatus, type Schemas } from "../api/client";
import { Shown } from "../bytes/Shown";
import { Awaiting } from "../parts/Notice";
import { Source } from "../parts/Source";
import { counted, digits } from "../words";

export function Decisions({ status }: { status: QueryStatus }) {
  const params = { path: { id: status.id } };
  const asked = useQuery({
    queryKey: ["decisions", params],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/decisions", { params, signal })),
  });
  if (!asked.data) return <Awaiting request={asked} doing="Finding the source lines" />;
  const { request, reply, decisions, inputs, lines, line_count, cut_short } = asked.data;
  const { candidates, across_channels, first_instruction, last_instruction } = asked.data;
  const { recording } = status;
  return (
    <div className="sides">
      <section className="panel column" aria-label="Exchange">
        <div className="scrolls">
          {candidates && <Shown recording={recording} event={candidates.first} />}
          {candidates && <Shown recording={recording} event={candidates.last} />}
          {request && <Shown recording={recording} event={request} />}
          {reply && <Shown recording={recording} event={reply} />}
          <p className="end">
            {across_channels && "The range begins with a message of another channel. "}
            {candidates &&
              `The request can be any of ${counted(candidates.count, "input")}, from the first above to the second. This covers them all. `}
            From instruction {digits(first_instruction)} to {digits(last_instruction)}, and no
            further, {counted(decisions, "decision")} on {counted(line_count, "line")} read{" "}
            {request
              ? `input ${request.number} or ${counted(inputs, "other input")}`
              : counted(inputs, "input")}
            .{" "}
            {inputs === "0"
              ? "No decision reads what has been deleted, nor a constant that an earlier decision stored."
              : "The sets are exact. The order, likeliest first, is a guess."}
            {cut_short && " The answer is so long that later decisions are left out."}
          </p>
        </div>
      </section>
      <section className="panel column decisions" aria-label="Decisions">
        <ol className="scrolls">
          {lines.map((line) => (
            <li key={line.pc}>
              <div className="row">
                <Source code={line.code} pc={line.pc} />
                <span className="dim trailing">{counted(line.decisions, "decision")}</span>
              </div>
              {line.suspects.map((suspect) => (
                <Shown key={suspect.rank} recording={recording} event={suspect.input}>
                  <span className="dim">
                    #{suspect.rank}, read {company(suspect)}
                  </span>
                </Shown>
              ))}
            </li>
          ))}
          {line_count > lines.length && (
            <li className="dim">And {counted(line_count - lines.length, "more line")}.</li>
          )}
        </ol>
      </section>
    </div>
  );
}

function company({ with_request, others }: Schemas["Suspect"]): string {
  const parts = [with_request && "the request", others !== "0" && counted(others, "other")].filter(
    Boolean,
  );
  return parts.length ? `with ${parts.join(" and ")}` : "alone";
}
