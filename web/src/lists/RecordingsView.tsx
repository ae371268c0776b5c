import { useQuery } from "@tanstack/react-query";
import { adjust, link, useAddress } from "../address";
import { api, body } from "../api/client";
import { useKeys } from "../keys";
import { Following } from "../parts/Following";
import { Awaiting, Notice } from "../parts/Notice";
import { digits, rough, size, wallClock } from "../words";

export const useRecordings = () =>
  useQuery({
    queryKey: ["recordings"],
    queryFn: () => body(api.GET("/v1/recordings")),
    staleTime: 0,
  });

const FOLLOWERS_POLL_MILLISECONDS = 3000;

/** Those that are at work, or have given up. */
function useFollowers() {
  const { data } = useQuery({
    queryKey: ["followers"],
    queryFn: () => body(api.GET("/v1/followers")),
    staleTime: 0,
    refetchInterval: ({ state }) =>
      !!state.data?.followers.some(({ node }) => node) && FOLLOWERS_POLL_MILLISECONDS,
  });
  return data?.followers.filter((it) => it.node || it.stopped || it.lag_seconds > 0) ?? [];
}

export function RecordingsView() {
  const request = useRecordings();
  const followers = useFollowers();
  const { text = "" } = useAddress().settings;
  useKeys({ "/": () => document.querySelector("input")?.select() });
  const all = request.data?.recordings;
  const fitting = all?.filter(({ name, owner, id }) =>
    `${name} ${owner} ${id}`.toLowerCase().includes(text.toLowerCase()),
  );
  return (
    <main>
      <title>Recordings · Contrail</title>
      <div className="row">
        <h1 className="grows">Recordings</h1>
        <input
          aria-label="Filter"
          placeholder="Name, owner or ID"
          size={30}
          value={text}
          onChange={({ target }) => adjust({ text: target.value })}
        />
      </div>
      <Awaiting request={request} doing="Listing the recordings" />
      {all?.length === 0 && (
        <Notice title="There are no recordings yet">
          Save one with <code>contrail upload FOLDER</code>, or make one to try with{" "}
          <code>contrail generate routing --instructions 1e9 --upload demo</code>.
        </Notice>
      )}
      {!!all?.length && !fitting?.length && (
        <Notice title="No recording fits">Try a shorter part of its name.</Notice>
      )}
      {!!fitting?.length && (
        <table className="panel">
          <thead>
            <tr>
              <th>Name</th>
              <th>ID</th>
              <th>Owner</th>
              <th>Uploaded</th>
              <th className="number">Instructions</th>
              <th className="number">Inputs</th>
              <th className="number">Outputs</th>
              <th className="number">Size</th>
            </tr>
          </thead>
          <tbody>
            {fitting
              .toReversed()
              .map(
                ({
                  id,
                  claim,
                  name,
                  owner,
                  uploaded_unix_seconds: uploaded,
                  stored_bytes,
                  facts,
                }) => (
                  <tr key={name}>
                    <td>
                      <a href={link(`/recordings/${id}`, { claim })}>{name || "unnamed"}</a>
                      {facts.end === "cut_short" && <span className="dim"> · unfinished</span>}
                      {facts.end === "fault" && <span className="dim"> · ended in a fault</span>}
                      {followers
                        .filter((follower) => follower.claim === claim)
                        .map((follower) => (
                          <span key={follower.policy} className="dim">
                            {` · graph for ${follower.policy}: `}
                            <Following follower={follower} />
                          </span>
                        ))}
                    </td>
                    <td className="dim">
                      <code>{id.slice(0, 12)}</code>
                    </td>
                    <td>{owner}</td>
                    <td className="dim">{uploaded > 0 && wallClock(1000 * uploaded)}</td>
                    <td className="number">{rough(facts.instructions)}</td>
                    <td className="number">{digits(facts.inputs)}</td>
                    <td className="number">{digits(facts.outputs)}</td>
                    <td className="number">{size(stored_bytes)}</td>
                  </tr>
                ),
              )}
          </tbody>
        </table>
      )}
    </main>
  );
}
