// The questions about branches that follow from one event.

import { useQuery } from "@tanstack/react-query";
import { api, body, type Excerpt } from "../api/client";
import { aboutBranches, BRANCH_INSTRUCTIONS_MAX, type Policy, type Term } from "../api/question";
import { useAsk } from "./Asking";

/** How far back to look for decisions, if no request came before. */
const INSTRUCTIONS_WITHOUT_REQUEST = 1n << 20n;

export function useReply(id: string, number: string) {
  const params = { path: { id, number } };
  return useQuery({
    queryKey: ["reply", params],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/recordings/{id}/replies/{number}", { params, signal })),
  });
}

/** The decisions from a request up to some instruction. */
export function decisionsUpTo(last: string, request: Excerpt | null | undefined, policy: Policy) {
  const start = BigInt(last) - INSTRUCTIONS_WITHOUT_REQUEST;
  return aboutBranches([request?.instruction ?? `${start > 0n ? start : 0n}`, last], policy);
}

type Props = { id: string; number: string; policy: Policy };

export function WhyButton({ id, number, policy }: Props) {
  const [ask, pair] = [useAsk(), useReply(id, number).data];
  const submit = () =>
    pair &&
    ask(id, decisionsUpTo(pair.reply.instruction, pair.request, policy), `Why output ${number}?`);
  return (
    <button type="button" disabled={!pair} onClick={submit}>
      Why this reply?
    </button>
  );
}

export function ComparedButton({ id, number, policy, sources }: Props & { sources: Term[] }) {
  const [ask, params] = [
    useAsk(),
    { path: { id, side: "input" as const, number }, query: { offset: 0 } },
  ];
  const first = useQuery({
    queryKey: ["event", params],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/recordings/{id}/events/{side}/{number}", { params, signal })),
  }).data?.instruction;
  const submit = () =>
    first &&
    ask(
      id,
      aboutBranches([first, `${BigInt(first) + BRANCH_INSTRUCTIONS_MAX - 1n}`], policy, sources),
    );
  return (
    <button type="button" disabled={!first} onClick={submit}>
      Where was it compared?
    </button>
  );
}
