// Under which policies a recording is linked, and a way to link it under the others.

import { useQuery } from "@tanstack/react-query";
import { api, body, type Schemas } from "../api/client";
import { Problem } from "../parts/Notice";
import { percentReplayed, size } from "../words";

type Graph = Schemas["Graph"];

const POLL_MILLISECONDS = 500;
const pollWhile = (isLinking?: boolean) => !!isLinking && POLL_MILLISECONDS;

export function Graphs({ id }: { id: string }) {
  const list = useQuery({
    queryKey: ["graphs", id],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/recordings/{id}/graphs", { params: { path: { id } }, signal })),
    // A query may have had the recording linked since the last visit.
    staleTime: 0,
    refetchInterval: ({ state }) =>
      pollWhile(state.data?.graphs.some((graph) => graph.state === "linking")),
  });
  return (
    <section className="row graphs" aria-label="Linked graphs">
      <span className="dim" title="Under a linked policy, queries read a graph and replay nothing.">
        Linked graphs
      </span>
      {list.data?.graphs.map((graph) => (
        <OfPolicy key={graph.policy} id={id} listed={graph} />
      ))}
      {list.error && <Problem thrown={list.error} />}
    </section>
  );
}

function OfPolicy({ id, listed }: { id: string; listed: Graph }) {
  const { policy } = listed;
  // The request that starts linking also tells how far it is, so it is repeated until the end.
  const link = useQuery({
    queryKey: ["link", id, policy],
    queryFn: ({ signal }) => {
      const params = { path: { id, policy } };
      return body(api.PUT("/v1/recordings/{id}/graphs/{policy}", { params, signal }));
    },
    enabled: ({ state }) => state.data?.state === "linking" && !state.error,
    refetchInterval: POLL_MILLISECONDS,
    gcTime: 0,
  });
  const graph = (!link.error && link.data) || listed;
  const state = graph.state === "absent" && link.isFetching ? "linking" : graph.state;
  return (
    <>
      <fieldset aria-label={`Graph for ${policy}`}>
        {policy}{" "}
        {state === "absent" && (
          <button type="button" onClick={() => link.refetch()}>
            Link
          </button>
        )}
        {state === "linking" && <Linking progress={graph.progress} />}
        {state === "linked" && (
          <span className="state done">linked, {size(graph.stored_bytes ?? 0)}</span>
        )}
        {state === "too_large" && (
          <span className="state" title={`Queries replay the recording: ${graph.reason}`}>
            too large to link
          </span>
        )}
      </fieldset>
      {link.error && <Problem thrown={link.error} />}
    </>
  );
}

function Linking({ progress }: { progress: Graph["progress"] }) {
  const percent = progress ? percentReplayed(progress) : 0;
  return (
    <>
      <progress max={100} value={percent} />
      <span className="dim">{percent < 100 ? `replayed ${percent}%` : "writing the graph"}</span>
    </>
  );
}
