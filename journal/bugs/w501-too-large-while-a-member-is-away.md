# W501. A graph was stored as `too_large` while the only large node was away

**How it showed.** A tester of recent fixes found it, on the running system, with [Q500](q500-a-restart-of-the-only-large-node.md). With all nodes back, a graph of 647 bytes stayed `too_large` until somebody ran `link --again`.

**Cause.** A link that ran out of memory on the largest worker at hand stored that as a lasting verdict. A wait of 30 s does not mend that, since a machine can take minutes to boot.

**Fix.** While a member is away such a link fails as `over_budget`, which is not remembered. A member is away if the planner does not hear from it, or if the coordinator saw it leave in the last ten minutes
and still has fewer members than before. A restarted node has a new ID, so only the count shows that it is back. The verdict on a graph's stored size depends on no worker, and is kept as before.

**Test.** `losses.rs` `no_graph_is_stored_as_too_large_while_a_member_is_away`, which failed before.

**What it broke at first.** A tester of this fix killed the only node of a cluster. The next start counted its own predecessor as away, so a link that fitted nowhere waited 30 s and stored no verdict.
A dead node whose successor is a member is no longer missed (`a_dead_node_whose_successor_is_a_member_is_not_missed`).

**Cost.** For ten minutes after a cluster has shrunk, each query that lacks a graph which fits in no node's memory may start another link.

**Limits.** The verdict is still stored if the large node stays away for longer, if a smaller one joins in its place, or if the coordinator never knew it ([W502](w502-a-departure-that-nobody-saw.md)).
