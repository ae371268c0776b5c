// Questions about the machine itself: the crash that ended the run, and a variable.

import { useMutation, useQuery } from "@tanstack/react-query";
import type { FormEvent } from "react";
import { useAddress, whole } from "../address";
import { api, body } from "../api/client";
import { aboutState, type Policy } from "../api/question";
import { InReplyTo } from "../bytes/Shown";
import { useAsk } from "../parts/Asking";
import { decisionsUpTo } from "../parts/Next";
import { Awaiting, Problem } from "../parts/Notice";
import { address, Source } from "../parts/Source";
import { moment } from "../words";

type Props = { id: string; policy: Policy };

export function Crash({ id, policy }: Props) {
  const [ask, params] = [useAsk(), { path: { id } }];
  const request = useQuery({
    queryKey: ["crash", id],
    queryFn: ({ signal }) => body(api.GET("/v1/recordings/{id}/crash", { params, signal })),
  });
  if (!request.data)
    return <Awaiting request={request} doing="Replaying the run up to its fault" />;
  const { reason, instruction, assembly, operands, stack, request: last } = request.data;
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
      {last && <InReplyTo recording={id} request={last} />}
      <ol className="scrolls">
        {stack.map(({ pc, code }, depth) => (
          <li key={depth}>
            <Source code={code} pc={pc} />
          </li>
        ))}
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
export function VariableForm({ id, policy }: Props) {
  const [ask, time] = [useAsk(), whole(useAddress().settings.to)];
  const when = time ? `at ${moment(time, "seconds")}` : "at the end";
  const lookUp = useMutation({
    mutationFn: (name: string) =>
      body(
        api.GET("/v1/recordings/{id}/variable", {
          params: { path: { id }, query: { name, time } },
        }),
      ),
    onSuccess: ({ address, size, instruction, bits }, name) => {
      const state = aboutState(
        { at: instruction, memory: [[`${address}`, `${address + size - 1}`]] },
        policy,
      );
      const subject = bits ? `${name}, and the fields that share its bytes,` : name;
      ask(id, state, `Where did ${subject} come from, ${when}?`);
    },
  });
  const submit = (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    lookUp.mutate(`${new FormData(event.currentTarget).get("variable")}`.trim());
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
          Where from, {when}?
        </button>
      </form>
      {lookUp.error && <Problem thrown={lookUp.error} />}
    </>
  );
}
