// The questions about branches that follow from one event.

import { useMutation } from "@tanstack/react-query";
import { whole } from "../address";
import { api, body, type Excerpt, type Schemas } from "../api/client";
import {
  aboutBranches,
  BRANCH_INSTRUCTIONS_MAX,
  branchesFrom,
  type Policy,
  type Term,
} from "../api/question";
import { type Applied, type Apply, windowOf } from "../recording/fields";
import { endIn } from "../recording/filter";
import { counted } from "../words";
import { useAsk } from "./Asking";
import { Problem } from "./Notice";

/** How far back to look for decisions, if no request came before. */
const INSTRUCTIONS_WITHOUT_REQUEST = 1n << 20n;

/** The decisions from a request up to some instruction. */
export function decisionsUpTo(last: string, request: Excerpt | null | undefined, policy: Policy) {
  const start = BigInt(last) - INSTRUCTIONS_WITHOUT_REQUEST;
  return aboutBranches([request?.instruction ?? `${start > 0n ? start : 0n}`, last], policy);
}

type Props = { id: string; number: string; policy: Policy };

/** The title of a question in which the user has chosen the request. */
export const whyIf = (reply: Excerpt, input: Excerpt) =>
  `Why output ${reply.number}, if input ${input.number} was its request?`;

/** Whether one question can cover every input that can be the request. */
function canCoverAll({ reply, request, candidates, cut_short }: Schemas["RequestOfReply"]) {
  const first = candidates?.first ?? request;
  const distance = first ? BigInt(reply.instruction) - BigInt(first.instruction) : 0n;
  return !cut_short && distance < BRANCH_INSTRUCTIONS_MAX;
}

/** It covers every input that can be the request. If it cannot, it says so, and lets the user choose. */
export function WhyButton({ id, number, policy }: Props) {
  const [ask, params] = [useAsk(), { path: { id, number } }];
  const search = useMutation({
    mutationFn: () => body(api.GET("/v1/recordings/{id}/replies/{number}", { params })),
    onSuccess(found) {
      const first = found.candidates?.first ?? found.request;
      const title = first ? `Why output ${number}?` : `Decisions just before output ${number}`;
      if (canCoverAll(found)) ask(id, decisionsUpTo(found.reply.instruction, first, policy), title);
    },
  });
  return (
    <>
      <button type="button" disabled={search.isPending} onClick={() => search.mutate()}>
        Why this reply?
      </button>
      {search.data?.reply.number === number && !canCoverAll(search.data) && (
        <RequestChoice id={id} policy={policy} found={search.data} />
      )}
      {search.error && <Problem thrown={search.error} />}
    </>
  );
}

type ChoiceProps = { id: string; policy: Policy; found: Schemas["RequestOfReply"] };

function RequestChoice({
  id,
  policy,
  found: { reply, request, candidates, last_input },
}: ChoiceProps) {
  const ask = useAsk();
  const earliest = BigInt(reply.instruction) - BRANCH_INSTRUCTIONS_MAX + 1n;
  const isAfterReply = (input: Excerpt) => BigInt(input.instruction) > BigInt(reply.instruction);
  const choose = useMutation({
    mutationFn: (number: string) => readInput(id, number),
    onSuccess(input) {
      if (isAfterReply(input)) return;
      const isInReach = BigInt(input.instruction) >= earliest;
      const first = isInReach ? input.instruction : `${earliest}`;
      const title = isInReach
        ? whyIf(reply, input)
        : `The last decisions before output ${reply.number}: input ${input.number} is too far back for one question`;
      ask(id, aboutBranches([first, reply.instruction], policy), title);
    },
  });
  return (
    <form
      className="request-choice"
      aria-label="Request"
      action={(form) => choose.mutate(`${form.get("input")}`)}
    >
      <p>
        {request ? `Its request is input ${request.number}. ` : "Its request is not known. "}
        {candidates &&
          `It can be any of ${counted(candidates.count, "input")}, from input ${candidates.first.number} to input ${candidates.last.number}. `}
        {candidates?.may_have_expired && "It may also be an earlier one that has expired. "}
        One question does not reach that far back; <code>contrail why</code> reaches further.
      </p>
      <div className="row">
        <label>
          Input{" "}
          <input name="input" required pattern="\d+" size={10} defaultValue={last_input?.number} />
        </label>
        <button type="submit">Take it for the request</button>
      </div>
      {choose.data && isAfterReply(choose.data) && (
        <p className="invalid" role="alert">
          Input {choose.data.number} came after this reply.
        </p>
      )}
      {choose.error && <Problem thrown={choose.error} />}
    </form>
  );
}

function readInput(id: string, number: string) {
  const params = { path: { id, side: "input" as const, number } };
  return body(api.GET("/v1/recordings/{id}/events/{side}/{number}", { params }));
}

type ComparedProps = Props & { sources: Term[]; apply?: Apply };

/** With `apply`, it looks only between the search's From and To. */
export function ComparedButton({ id, number, policy, sources, apply }: ComparedProps) {
  const ask = useAsk();
  const search = useMutation({
    async mutationFn({ id, clockLead, settings }: Applied) {
      const [input, { first_instruction, last_instruction }] = await Promise.all([
        readInput(id, number),
        windowOf(id, whole(settings.from), endIn(settings, clockLead)),
      ]);
      const [arrival, from] = [BigInt(input.instruction), BigInt(first_instruction)];
      const [first, last] = [arrival > from ? arrival : from, BigInt(last_instruction)];
      return first < last ? branchesFrom(first, last) : undefined;
    },
    onSuccess: (range, { id }) => range && ask(id, aboutBranches(range, policy, sources)),
  });
  const submit = async () => {
    const applied = apply ? await apply() : { id, clockLead: "0", settings: {} };
    if (applied) search.mutate(applied);
  };
  return (
    <>
      <button type="button" disabled={search.isPending} onClick={submit}>
        Where was it compared?
      </button>
      {search.isSuccess && !search.data && (
        <p className="invalid" role="alert">
          Between From and To, this input had not yet come, or the guest did nothing.
        </p>
      )}
      {search.error && <Problem thrown={search.error} />}
    </>
  );
}
