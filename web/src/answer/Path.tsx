// One real path from an input byte to an output byte, function by function.

import { useQuery } from "@tanstack/react-query";
import { Fragment } from "react";
import { adjust } from "../address";
import { api, body, type QueryStatus, type Schemas } from "../api/client";
import { questionOf } from "../api/question";
import { Awaiting, Notice } from "../parts/Notice";
import { counted, digits, duration, moment, secondsBetween } from "../words";

type Step = Schemas["Step"];

/** A shorter rest between two steps is not worth a line. */
const SLEEP_SECONDS_MIN = 1;

export function Path({ status, ends }: { status: QueryStatus; ends: [string, string] }) {
  const { policy } = questionOf(status);
  const query = { input_position: ends[0], output_position: ends[1], policy };
  const params = { path: { id: status.recording }, query };
  const request = useQuery({
    queryKey: ["path", params],
    queryFn: ({ signal }) => body(api.GET("/v1/recordings/{id}/explanation", { params, signal })),
  });
  const steps = request.data?.steps ?? [];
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
            This input byte does not reach this output byte. Choose a marked byte, or a looser
            policy.
          </Notice>
        )}
        <ol>
          {steps.map((step, index) => (
            <Fragment key={step.instruction}>
              <Prelude before={steps[index - 1]} step={step} />
              <Line step={step} />
            </Fragment>
          ))}
        </ol>
      </div>
    </section>
  );
}

/** Says that the value lay still for a while, or has come to another function. */
function Prelude({ before, step }: { before?: Step; step: Step }) {
  const slept = before ? secondsBetween(before.repeats?.last_time ?? before.time, step.time) : 0;
  const hasSlept = slept >= SLEEP_SECONDS_MIN;
  const name = step.code.function ?? "unknown code";
  const isElsewhere = !before || hasSlept || before.code.function !== step.code.function;
  return (
    <>
      {hasSlept && (
        <li className="sleep">
          lay for {duration(slept)} in <code>{step.from && placeName(step.from)}</code>
        </li>
      )}
      {isElsewhere && (
        <li className="function row">
          <code>{name}</code>
          <span className="dim grows">
            {step.caller?.function && `from ${step.caller.function}`}
          </span>
          <time className="dim">{moment(step.time)}</time>
        </li>
      )}
    </>
  );
}

function Line({ step }: { step: Step }) {
  const { kind, code, repeats, to } = step;
  const action =
    { input: "read the input", output: "sent the output" }[kind as string] ?? step.assembly;
  const where = code.file ? `${code.file.split("/").at(-1)}:${code.line ?? "?"}` : address(step.pc);
  const details = `${kind} at ${address(step.pc)}, after ${digits(step.instruction)} instructions`;
  return (
    <li
      className={`step ${kind}`}
      title={`${details}\n${repeats?.functions.join(", ") ?? code.file ?? ""}`}
    >
      <code>{repeats ? `loop of ${counted(repeats.count, "step")}` : action}</code>
      <code className="place">{to && placeName(to)}</code>
      <span className="dim">{where}</span>
    </li>
  );
}

const address = (value: number) => `0x${value.toString(16)}`;

const placeName = ({ variable, register, byte }: Schemas["Place"]) =>
  variable ?? register ?? address(byte);
