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

/** It covers every input that can be the request. If it cannot, it says what it covers instead. */
export function WhyButton({ id, number, policy }: Props) {
  const [ask, pair] = [useAsk(), useReply(id, number).data];
  const first = pair?.candidates?.first ?? pair?.request;
  const distance = pair && first ? BigInt(pair.reply.instruction) - BigInt(first.instruction) : 0n;
  const isPartial = pair?.cut_short || (pair?.candidates && distance >= BRANCH_INSTRUCTIONS_MAX);
  const start = isPartial ? pair?.last_input : first;
  const since = start ? `since input ${start.number}` : "just before it";
  const title = isPartial ? `Decisions for output ${number}, ${since}` : `Why output ${number}?`;
  const submit = () => pair && ask(id, decisionsUpTo(pair.reply.instruction, start, policy), title);
  return (
    <button type="button" disabled={!pair} onClick={submit}>
      {isPartial ? `Its request is not known. Show the decisions ${since}` : "Why this reply?"}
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
