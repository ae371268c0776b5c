# The last known losses around the store

Five ways to lose data or mislead were left after [etcd became disposable](disposable-etcd.md). Each now has a test. All but the first were seen to fail without their fixes.

## The first start after an upgrade

An etcd of 0.3.0 has data that the store lacks, so it starts from a disk once. One member leads and the others give their disks up, and nothing checked that one disk.

| option | verdict |
|---|---|
| Bring back 0.3.0's checks of the file | They had 800 lines, and [missed three kinds of damage](discarding-etcd.md). |
| Compare the disks, and let a sound one lead | The members have stopped at different revisions, so they differ anyway. |
| Start empty, and restore a backup of each disk | No damaged file would ever run, and the reader of etcd's log could go. But a restore does not carry tips, ages or unstored audit entries. A stale disk that came first would also honour a revoked token for some seconds. |
| **Start as before, and also restore a backup of each disk** | Chosen. A restore only adds, so nobody has to decide which disk is right. |

Each supervisor runs a lone etcd on a copy of its disk, and writes what a client reads from it. A disk on which etcd cannot run counts as lost, and does not lead.
The etcd that came from a disk is discarded afterwards, since a key that it lacks in silence might be one that no comparison looks at. That costs one rebuild.

Two things turned up on the way. Two restores at once overwrote each other's keys, so they now take turns. And members that differed blocked the migration for ever,
while the third member waited for the migration before it would rejoin. With every disk saved, the migration no longer needs the members to agree.

A value that 0.1.0 wrote has no checksum. If a flipped bit leaves it valid, the first copy to reach the store wins.

## A repeated request that dropped its first query

The ledger called a query void if its key had made another in a later era. That was meant for a put that arrives after a rebuild, of which nobody was told.
It was a guess: it assumed that a rebuilt etcd keeps every key.

| option | verdict |
|---|---|
| Never drop a query | A late put would then show a second query for one key. |
| Store every entry again at each rebuild | 30 MB for 20,000 queries. |
| **Whoever enters a query of an earlier era stores a line that says so** | Chosen. It takes about 90 bytes, and the rule now asks what it means: did that era ever have this query? |

## A query that etcd loses before its mark

| option | verdict |
|---|---|
| Make the query's ID from its key | One key would make one query by construction. But IDs order the list by time, and a key that is used again after an expiry would meet the old tombstone and the old parts. |
| Create an object for each key, if it is absent | A put for each query, at [12 ms of Ceph's CPU](cost-of-the-store.md). Every new request is a miss, so no such check can be rare. |
| Compare etcd's revisions | Other writes soon pass the few that were lost. |
| **Ask the ledger at the three moments at which a loss is possible or visible** | Chosen. |

A real rollback ends the streams to most members, or meets a node that has just started. Such a node compares the newest objects before its first request about jobs.
It knows which are new from a list in etcd, which goes back with etcd, so no clock is involved. A node also asks before a 404, and before it reuses a key that it has lately saved itself.

One case is left, and is listed as a limit. Somebody deletes keys from a running etcd, and within seconds a client repeats its request through another node.
That node has seen nothing that tells it from a new request. Both queries then stay, with the same answer.

## A flow's list of recordings

It cannot be computed again, so it needs a second copy. We thought of the ledger, but 20,000 flows of 41 KB would make every rebuild read 800 MB more.
So there are two objects, and each read mends one from the other.

## A node of 0.3.0 that starts after the upgrade

It knows nothing of later releases, so only something that it already obeys can stop it.

| option | verdict |
|---|---|
| Move all keys to a new prefix | It would find an empty etcd, rebuild it, and serve as a second cluster. |
| New certificates for etcd | Not ours to change in a company's own etcd. |
| **Show it a recovery that never ends** | Chosen. It then answers 503, and takes over, expires and cleans nothing. The recovery's obstacle is the message that users see. |

Such a node also takes our marks for a loss, and would have blocked new accounts, so the fence includes the key that keeps it from saying so.
It could be first among the members, and would then have left the first node's duties undone. New nodes now pass it over.

It still answers the metrics and the cluster's status, by its own rules for tokens, and may still follow a live run. If etcd starts empty with no new node running, nothing holds it back.
