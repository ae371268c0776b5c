# L22. A killed node loses audit entries

**How it showed.** With the store away, a user made three requests and the node was killed. After the restart `contrail audit` had none of them. With the store up, the last five seconds were lost.

**Cause.** Entries waited for the store only in memory.

**Fix.** `cluster/node/src/audit/spool.rs` appends each entry to a file in the node's `data`, and the response waits for that write. A starting node stores what its predecessors left.
An object's name now comes from its content, so storing a round twice adds nothing, and part of a round from an old disk cannot replace the whole. Each line has a checksum, so damage loses that line and forges none.

**Test.** `cluster_queries/audit.rs` `a_node_that_is_killed_stores_its_entries_when_it_is_back`, which found 0 entries before; and the spool's test in `audit/mod.rs`.

**Cost.** One `write` and a hand-over between threads for each request. A stuck disk delays a response by up to half a second.

**Not covered.** A disk that is destroyed or full, or a loss of power within five seconds of the request: the file is synced only once the store has failed. Waiting for the store instead would stop every
request in an outage, and syncing each entry would put a disk's latency on all of them. The node's own log has those entries.
