# Who owns a query, and how fast it changes hands

**Problem.** A dead or paused coordinator should be replaced within 3 s. etcd's shortest lease is 2 s, and thousands of nodes
cannot all renew one that short: 5,000 leases renewed every 3 s already took 22% of a core on etcd's leader. Nor may every
node watch every query.

**Choice.**

- *Two kinds of lease.* Membership has 10 s. Each claim on a query has its own of 2 s, so that load follows the number of
  queries and not of nodes. One short lease for each coordinating node was the first plan. It was dropped before it was
  built: after a write with an unknown outcome, etcd could name an owner that is alive and not running the query, and a third
  mechanism would have to find that. A lease that lives exactly as long as its task needs none. A node keeps one spare
  ready, so that a submission does not wait for a grant.
- *A refused connection counts as a death,* once for each process. Whoever sees it ends that node's membership, and a node
  with a waiting client takes the query at once. That is safe because every write is fenced by revision.
- *Three reapers poll* for queries that nobody is waiting for. etcd 3.4's watches lose events, so a watch would need the poll too.
- *etcd calls are hedged* after 250 ms, as a paused member gives no error. So each write is a comparison of revisions, and
  recognises its own earlier copy by its lease.
- *The ID is random, not a hash of the idempotency key.* Two nodes given one key would otherwise admit the same ID, and the
  loser's release would stop the winner's work.

**Measured** with four nodes on one 32-core machine, which other work kept at a load of 40 to 90; test profile. The time from
the signal until etcd names a successor, six trials each:

| coordinator | client waiting on another node | median | worst |
|---|---|---|---|
| killed | yes | 0.04 s | 0.05 s |
| killed | no | 2.35 s | 2.68 s |
| paused | yes | 2.28 s | 2.37 s |
| paused | no | 2.44 s | 2.60 s |

The slowest warm query in the 3 s after each etcd member in turn was paused took 0.28, 1.40 and 1.29 s; after each was
killed, 0.05, 1.26 and 0.03 s. The long ones fit an election. No query changed hands in those runs.

A waiting client's node no longer waits for the lease: see [half-dead-nodes.md](half-dead-nodes.md).

**A query that kills its coordinators.** From outside, the kernel's out-of-memory kill looks like any other, so a plain count
of attempts would fail healthy queries on a bad day. The count therefore covers only processes that are gone, and starts
again whenever the query gets further than ever before. From three deaths on, a query shares its coordinator with no other
suspect; at six it fails. Those numbers are a judgement. A healthy query that cannot advance, say with the store down, does
fail if six coordinators die meanwhile. The test uses just that, since we have no query that really kills a node.

**Expiry uses no wall clock.** One node with a clock a year ahead would erase every answer. The first reaper notes etcd's
revision each hour by its steady clock, and a query expires when it ended 168 notes ago. Outages only make that longer.
