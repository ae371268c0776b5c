// The answer to a question about branches: its source lines, with the likeliest inputs first.

import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { adjust, amended, useAddress } from "../address";
import { api, body, type Excerpt, type QueryStatus, type Schemas } from "../api/client";
import { isEverything, questionOf } from "../api/question";
import { Shown } from "../bytes/Shown";
import { useAsk } from "../parts/Asking";
import { whyIf } from "../parts/Next";
import { Awaiting } from "../parts/Notice";
import { Source } from "../parts/Source";
import { counted, digits } from "../words";

/** How many lines and suspects are listed: at first, and after each click. The API allows no more. */
const LIMITS = [50, 200, 1000];

export function Decisions({ status }: { status: QueryStatus }) {
  const [ask, { settings }] = [useAsk(), useAddress()];
  const step = Math.max(0, LIMITS.indexOf(Number(settings.limit)));
  const params = { path: { id: status.id }, query: { limit: LIMITS[step] } };
  const asked = useQuery({
    queryKey: ["decisions", params],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/decisions", { params, signal })),
    placeholderData: keepPreviousData,
  });
  if (!asked.data) return <Awaiting request={asked} doing="Finding the source lines" />;
  const { request, reply, decisions, inputs, lines, line_count, cut_short } = asked.data;
  const { candidates, across_channels, first_instruction, last_instruction } = asked.data;
  const { recording } = status;
  // A question about some inputs does not show which others a decision read.
  const followsAll = isEverything(questionOf(status).sources);
  const ranked = lines.reduce((sum, line) => sum + line.suspects.length, 0);
  const isPartial = ranked < Number(inputs) || lines.length < line_count;
  const more = isPartial && LIMITS[step + 1];
  const take = (input: Excerpt) =>
    ask(
      recording,
      { ...questionOf(status), branches: [input.instruction, last_instruction] },
      reply ? whyIf(reply, input) : undefined,
    );
  return (
    <div className="sides" aria-busy={asked.isPlaceholderData}>
      <section className="panel column" aria-label="Exchange">
        <div className="scrolls">
          {candidates && <Shown recording={recording} event={candidates.first} />}
          {candidates && <Shown recording={recording} event={candidates.last} />}
          {request && <Shown recording={recording} event={request} />}
          {reply && <Shown recording={recording} event={reply} />}
          <p className="end">
            {across_channels && "The range begins with a message of another channel. "}
            {candidates &&
              `The request can be any of ${counted(candidates.count, "input")}, from the first above to the second. `}
            {candidates &&
              (candidates.may_have_expired
                ? "It may also be an earlier one that has expired, which this does not cover. "
                : "This covers them all. ")}
            {request && `These are the decisions since input ${request.number}. `}
            From instruction {digits(first_instruction)} to {digits(last_instruction)}, and no
            further, {counted(decisions, "decision")} on {counted(line_count, "line")} read{" "}
            {!followsAll && "what was asked about. Other inputs were not followed"}
            {followsAll &&
              (request
                ? `input ${request.number} or ${counted(inputs, "other input")}`
                : counted(inputs, "input"))}
            .{" "}
            {inputs === "0"
              ? "No decision reads what has been deleted, nor a constant that an earlier decision stored."
              : "The sets are exact. The order, likeliest first, is a guess."}
            {cut_short && " The answer is so long that later decisions are left out."}
          </p>
          {candidates && (
            <button type="button" className="more" onClick={() => take(candidates.last)}>
              Take input {candidates.last.number} for the request
            </button>
          )}
        </div>
      </section>
      <section className="panel column decisions" aria-label="Decisions">
        <div className="column-head row">
          <h2 className="grows">
            {ranked < Number(inputs) && `The likeliest ${digits(ranked)} of `}
            {counted(inputs, request ? "other input" : "input")}, and{" "}
            {lines.length < line_count && `${digits(lines.length)} of `}
            {counted(line_count, "line")}
          </h2>
          {more && (
            <button type="button" className="quiet" onClick={() => adjust({ limit: `${more}` })}>
              Show more
            </button>
          )}
          {ranked < Number(inputs) && <a href={amended({ list: "input" })}>Sift all the inputs</a>}
        </div>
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
                    #{suspect.rank}
                    {followsAll && `, read ${company(suspect, request)}`}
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

function company({ with_request, others }: Schemas["Suspect"], request?: Excerpt | null): string {
  const parts = [
    with_request && `input ${request?.number}`,
    others !== "0" && counted(others, "other"),
  ].filter(Boolean);
  return parts.length ? `with ${parts.join(" and ")}` : "alone";
}
