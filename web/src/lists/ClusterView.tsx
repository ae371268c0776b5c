import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { amended, useAddress } from "../address";
import { api, body, type Schemas } from "../api/client";
import { Awaiting } from "../parts/Notice";
import { digits, size } from "../words";
import { QueryTable } from "./QueryTable";

/** Each look reads the whole list of nodes from etcd, so a large cluster is looked at less often. */
const pollMilliseconds = (cluster?: Schemas["ClusterView"]) =>
  Math.max(2000, 10 * (cluster?.nodes.length ?? 0));

export function ClusterView() {
  const { node: after } = useAddress().settings;
  const cluster = useQuery({
    queryKey: ["cluster"],
    queryFn: ({ signal }) => body(api.GET("/v1/cluster", { signal })),
    staleTime: 0,
    refetchInterval: ({ state }) => pollMilliseconds(state.data),
  });
  const load = useQuery({
    queryKey: ["load", after],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/cluster/load", { params: { query: { after } }, signal })),
    staleTime: 0,
    refetchInterval: pollMilliseconds(cluster.data),
    placeholderData: keepPreviousData,
  });
  const gone = cluster.data?.gone ?? [];
  return (
    <main>
      <title>Cluster · Contrail</title>
      <div className="heading">
        <h1>Cluster</h1>
        <p className="dim grows">{cluster.data && `as ${cluster.data.served_by} sees it`}</p>
        {after && <a href={amended({ node: "" })}>First nodes</a>}
        {load.data?.next && <a href={amended({ node: load.data.next })}>Next nodes</a>}
      </div>
      <Awaiting request={cluster.error ? cluster : load} doing="Asking the nodes" />
      {cluster.data && <Totals cluster={cluster.data} />}
      {load.data && (
        <table className="panel" aria-label="Nodes">
          <thead>
            <tr>
              <th>Node</th>
              <th>Address</th>
              <th>Cores replaying</th>
              <th className="number">Memory</th>
              <th className="number">Queries</th>
              <th className="number">Summaries</th>
              <th className="number">Their size</th>
              <th className="number">Memory reserved</th>
            </tr>
          </thead>
          <tbody>
            {gone.map((node) => (
              <tr key={node.name}>
                <td>{node.name}</td>
                <td className="dim">{node.url}</td>
                <td className="invalid" colSpan={6}>
                  Gone within the last ten minutes. Its work moves to the others.
                </td>
              </tr>
            ))}
            {load.data.nodes
              .filter(({ node }) => !gone.some(({ name }) => name === node.name))
              .map((one) => (
                <Node key={one.node.name} {...one} />
              ))}
          </tbody>
        </table>
      )}
      <QueryTable Title="h2" />
    </main>
  );
}

function Totals({
  cluster: { nodes, gone, running_queries },
}: {
  cluster: Schemas["ClusterView"];
}) {
  const totals = {
    Nodes: digits(nodes.length) + (gone.length ? `, and ${digits(gone.length)} gone` : ""),
    Cores: digits(nodes.reduce((sum, node) => sum + node.cores, 0)),
    Memory: size(nodes.reduce((sum, node) => sum + Number(node.memory_bytes), 0)),
    "Queries and links running": digits(running_queries),
  };
  return (
    <dl className="totals">
      {Object.entries(totals).map(([name, value]) => (
        <div key={name} className="panel">
          <dt className="dim">{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

const Node = ({ node, load }: Schemas["LoadedNode"]) => (
  <tr>
    <td>{node.name}</td>
    <td className="dim">{node.url}</td>
    <td>
      {load ? (
        <>
          <progress max={node.cores} value={load.replays} /> {Math.min(load.replays, node.cores)} of{" "}
          {node.cores}
        </>
      ) : (
        <span className="invalid">No answer. Its work moves to the others.</span>
      )}
    </td>
    <td className="number">{size(node.memory_bytes)}</td>
    <td className="number">{load?.queries}</td>
    <td className="number">{load && digits(load.summaries)}</td>
    <td className="number">{load && size(load.summary_bytes)}</td>
    <td className="number">{load && size(load.reserved_memory_bytes)}</td>
  </tr>
);
