// The questions about branches that follow from one event.

import { useQuery } from "@tanstack/react-query";
import { api, body, type Excerpt, type Schemas } from "../api/client";
import { aboutBranches, BRANCH_INSTRUCTIONS_MAX, type Policy, type Term } from "../api/question";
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

/** Where the decisions for a reply begin, and whether that leaves out an input that can be its request. */
function startOf({ reply, request, candidates, last_input, cut_short }: Schemas["RequestOfReply"]) {
  const first = candidates?.first ?? request;
  const distance = first ? BigInt(reply.instruction) - BigInt(first.instruction) : 0n;
  const isPartial = cut_short || (!!candidates && distance >= BRANCH_INSTRUCTIONS_MAX);
  const start = isPartial ? last_input : first;
  return { start, isPartial, since: start ? `since input ${start.number}` : "just before it" };
}

/**
 * It covers every input that can be the request. Finding those may take a replay, so that waits for a
 * click. If it cannot cover them, it says what it can, and waits for another.
 */
export function WhyButton({ id, number, policy }: Props) {
  const [ask, params] = [useAsk(), { path: { id, number } }];
  const search = useQuery({
    queryKey: ["reply", params],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/recordings/{id}/replies/{number}", { params, signal })),
    enabled: false,
  });
  const known = search.data && startOf(search.data);
  const submit = async () => {
    const pair = search.data ?? (await search.refetch()).data;
    if (!pair) return;
    const { start, isPartial, since } = startOf(pair);
    const title = isPartial ? `Decisions for output ${number}, ${since}` : `Why output ${number}?`;
    if (known || !isPartial) ask(id, decisionsUpTo(pair.reply.instruction, start, policy), title);
  };
  return (
    <>
      <button type="button" disabled={search.isFetching} onClick={submit}>
        {known?.isPartial
          ? `Its request is not known. Show the decisions ${known.since}`
          : "Why this reply?"}
      </button>
      {search.error && <Problem thrown={search.error} />}
    </>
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
