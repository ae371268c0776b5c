// Questions about the machine itself: the crash that ended the run, and a variable.

import { useMutation, useQuery, useQueryClient } from "@tanstack/react-query";
import type { FormEvent } from "react";
import { whole } from "../address";
import { type Lookup, variableRequest } from "../answer/Value";
import { api, body } from "../api/client";
import { aboutState, type Policy } from "../api/question";
import { LastInput } from "../bytes/Shown";
import { useAsk } from "../parts/Asking";
import { decisionsUpTo } from "../parts/Next";
import { Awaiting, Problem } from "../parts/Notice";
import { address, Source } from "../parts/Source";
import { useClock } from "../parts/time";
import { useFields } from "./fields";

/** The server follows a call stack no further. */
const FRAMES_MAX = 64;

type Props = { id: string; policy: Policy };

export function Crash({ id, policy }: Props) {
  const [ask, params] = [useAsk(), { path: { id } }];
  const request = useQuery({
    queryKey: ["crash", id],
    queryFn: ({ signal }) => body(api.GET("/v1/recordings/{id}/crash", { params, signal })),
  });
  if (!request.data)
    return <Awaiting request={request} doing="Replaying the run up to its fault" />;
  const {
    reason,
    instruction,
    assembly,
    operands,
    stack,
    script_stack,
    request: last,
  } = request.data;
  const registers = operands.map(({ number }): [string, string] => [`${number}`, `${number}`]);
  const state = aboutState({ at: instruction, registers }, policy);
  return (
    <section className="crash" aria-label="Crash">
      <h3>The run ended in a fault: {reason}</h3>
      <code>
        {[
          assembly,
          ...operands.map((one) => `${one.variable ?? one.register} = ${address(one.value)}`),
        ].join(" · ")}
      </code>
      {last && <LastInput recording={id} input={last} />}
      {script_stack && (
        <ol className="scrolls" aria-label="The script's stack">
          {script_stack.map((code, depth) => (
            <li key={depth}>
              <Source code={code} pc={0} />
            </li>
          ))}
        </ol>
      )}
      <ol className="scrolls">
        {stack.map(({ pc, code }, depth) => (
          <li key={depth}>
            <Source code={code} pc={pc} />
          </li>
        ))}
        {stack.length >= FRAMES_MAX && <li className="dim">Further callers are not shown.</li>}
      </ol>
      <div className="row">
        {operands.length > 0 && (
          <button
            type="button"
            className="primary"
            onClick={() => ask(id, state, "Where did the bad value come from?")}
          >
            Where did the bad value come from?
          </button>
        )}
        <button
          type="button"
          onClick={() => ask(id, decisionsUpTo(instruction, last, policy), "Why the fault?")}
        >
          Which decisions led there?
        </button>
      </div>
    </section>
  );
}

/** It looks at the variable at the end of the time in view. */
export function VariableForm({ policy }: { policy: Policy }) {
  const [ask, clock, { draft, apply }] = [useAsk(), useClock(), useFields()];
  const cache = useQueryClient();
  const lookUp = useMutation({
    mutationFn: (lookup: Lookup) => cache.fetchQuery(variableRequest(lookup)),
    retry: false,
    onSuccess: (variable, { id, name, time }) => {
      const { address, size, instruction, bits } = variable;
      const state = aboutState(
        { at: instruction, memory: [[`${address}`, `${address + size - 1}`]] },
        policy,
      );
      const subject = bits ? `${name}, and the fields that share its bytes,` : name;
      ask(
        id,
        state,
        `Where did ${subject} come from, at ${time ? clock.to(time) : "the end of the recording"}?`,
        {
          variable: name,
          at: time,
        },
      );
    },
  });
  const submit = async (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    const name = `${new FormData(event.currentTarget).get("variable")}`.trim();
    const applied = await apply();
    if (applied) lookUp.mutate({ id: applied.id, name, time: whole(applied.settings.to) });
  };
  return (
    <>
      <form className="row" aria-label="Variable" onSubmit={submit}>
        <input
          className="grows"
          name="variable"
          required
          aria-label="Global variable"
          placeholder="A global, such as shop.orders[3].price"
        />
        <button type="submit" disabled={lookUp.isPending}>
          Where from, at {draft.to.trim() || "the end"}?
        </button>
      </form>
      {lookUp.error && <Problem thrown={lookUp.error} />}
    </>
  );
}
