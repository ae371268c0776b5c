// A question about where an input was compared covers a short range. This leads to the rest.

import { link } from "../address";
import type { QueryStatus } from "../api/client";
import { branchesFrom, onlyEvent, questionOf } from "../api/question";
import { useRecording } from "../api/recordings";
import { useAsk } from "../parts/Asking";
import { Notice } from "../parts/Notice";
import { counted, digits } from "../words";

export function Later({ status }: { status: QueryStatus }) {
  const [ask, question, id] = [useAsk(), questionOf(status), status.recording];
  const { data, isError } = useRecording(id);
  const total = BigInt(data?.facts.instructions ?? 0);
  const { branches, sources, policy } = question;
  const input = onlyEvent(sources);
  if (!branches || !input) return null;
  const next = BigInt(branches[1]) + 1n;
  if (next >= total && !isError) return null;
  const chosen = { event: `input-${input}`, bytes: sources[0]?.bytes?.join("-"), policy };
  const actions = (
    <>
      <button type="button" onClick={() => ask(id, { ...question, branches: branchesFrom(next) })}>
        Look further on
      </button>
      <a href={link(`/recordings/${id}`, chosen)}>Choose a time with From and To</a>
    </>
  );
  return (
    <Notice title="Later decisions were not looked at" actions={actions}>
      This answer stops at instruction {digits(branches[1])}
      {data && `, and the run has ${counted(total, "instruction")}`}.
    </Notice>
  );
}
