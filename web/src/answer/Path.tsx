// One real path from an input byte to an output byte, function by function.

import { useQuery } from "@tanstack/react-query";
import { adjust } from "../address";
import { api, body, type QueryStatus, type Schemas } from "../api/client";
import { questionOf } from "../api/question";
import { Awaiting, Notice } from "../parts/Notice";
import { address, lineOf } from "../parts/Source";
import { useClock } from "../parts/time";
import { counted, digits, duration, secondsBetween } from "../words";

type Step = Schemas["Step"];
type Steps = [Step, ...Step[]];

/** A shorter rest between two steps is not worth a line. */
const SLEEP_SECONDS_MIN = 1;
/** A path through more functions starts with them folded. */
const OPEN_VISITS_MAX = 12;

export function Path({ status, ends }: { status: QueryStatus; ends: [string, string] }) {
  const { policy } = questionOf(status);
  const query = { input_position: ends[0], output_position: ends[1], policy };
  const params = { path: { id: status.recording }, query };
  const request = useQuery({
    queryKey: ["path", params],
    queryFn: ({ signal }) => body(api.GET("/v1/recordings/{id}/explanation", { params, signal })),
  });
  const visits = runsOf(request.data?.steps ?? [], isOneVisit);
  return (
    <section className="panel column path" aria-label="Path">
      <div className="column-head row">
        <h2>Path</h2>
        <span className="dim grows">
          input byte {ends[0]} to output byte {ends[1]}
        </span>
        <button type="button" className="quiet" onClick={() => adjust({ path: "" })}>
          Close
        </button>
      </div>
      <div className="scrolls">
        <Awaiting request={request} doing="Replaying the epochs in which the value moved" />
        {request.data?.flows === false && (
          <Notice title={`No path under ${policy}`}>
            This input byte does not reach this output byte. Choose a marked byte.
          </Notice>
        )}
        <ol>
          {visits.map((visit, index) => (
            <Visit
              key={visit[0].instruction}
              before={visits[index - 1]?.at(-1)}
              steps={visit}
              isOpen={
                visits.length <= OPEN_VISITS_MAX ||
                isPause(visits[index - 1], visit) ||
                isPause(visit, visits[index + 1])
              }
            />
          ))}
        </ol>
      </div>
    </section>
  );
}

/** Cuts steps into runs, between any two that do not belong together. */
function runsOf(steps: Step[], isJoined: (before: Step, next: Step) => boolean): Steps[] {
  const runs: Steps[] = [];
  steps.forEach((step, index) => {
    const before = steps[index - 1];
    if (before && isJoined(before, step)) runs.at(-1)?.push(step);
    else runs.push([step]);
  });
  return runs;
}

const sleep = (before: Step, next: Step) =>
  secondsBetween(before.repeats?.last_time ?? before.time, next.time);

const isOneVisit = (before: Step, next: Step) =>
  before.code.function === next.code.function &&
  before.script?.line === next.script?.line &&
  sleep(before, next) < SLEEP_SECONDS_MIN;

/** Whether the path starts, ends or lies still between two visits. The visits there tell the most. */
const isPause = (before?: Steps, next?: Steps) =>
  !before || !next || sleep(before.at(-1) ?? before[0], next[0]) >= SLEEP_SECONDS_MIN;

const isOneLine = (before: Step, next: Step) =>
  !!next.code.line && before.code.line === next.code.line && !!before.from && !!next.to;

/** The steps in one function, after a note if the value had lain still for a while. */
function Visit({ before, steps, isOpen }: { before?: Step; steps: Steps; isOpen: boolean }) {
  const [[first], { moment }] = [steps, useClock()];
  const slept = before ? sleep(before, first) : 0;
  return (
    <li>
      {slept >= SLEEP_SECONDS_MIN && (
        <p className="sleep">
          lay for {duration(slept)} in <code>{first.from && placeName(first.from)}</code>
        </p>
      )}
      <details open={isOpen}>
        <summary className="function">
          <code>{first.code.function ?? "unknown code"}</code>{" "}
          <span className="dim">
            {first.inlined_into?.map((code) => `within ${code.function} · `)}
            {first.caller?.function && `from ${first.caller.function} · `}
            {first.script && `for ${first.script.function} ${lineOf(first.script, first.pc)} · `}
            <time>{moment(first.time)}</time>
          </span>
        </summary>
        {runsOf(steps, isOneLine).map((line) => (
          <Line key={line[0].instruction} steps={line} />
        ))}
      </details>
    </li>
  );
}

function Line({ steps }: { steps: Steps }) {
  const [first] = steps;
  const [{ kind, code }, to] = [first, steps.at(-1)?.to];
  const call = { input: "read the input", output: "sent the output" }[kind as string];
  const rounds = steps.reduce((sum, { repeats }) => sum + Number(repeats?.count ?? 0), 0);
  const action = call ?? code.text ?? steps.map((step) => step.assembly).join("; ");
  const details = steps.map(
    (step) =>
      `${step.assembly} at ${address(step.pc)}, after ${digits(step.instruction)} instructions`,
  );
  return (
    <div className={`step ${rounds ? "loop" : kind}`} title={[code.text, ...details].join("\n")}>
      <code>{action}</code>
      <span className="dim">{lineOf(code, first.pc)}</span>
      <code className="place dim">
        {to && `${placeName(to)} = ${valueText(to.value)}`}
        {rounds > 0 && `, in a loop of ${counted(rounds, "step")}`}
      </code>
    </div>
  );
}

const placeName = ({ variable, register, byte }: Schemas["Place"]) =>
  variable ?? register ?? address(byte);

const valueText = (value: number) =>
  value > 32 && value < 127 ? `${value} '${String.fromCharCode(value)}'` : `${value | 0}`;
