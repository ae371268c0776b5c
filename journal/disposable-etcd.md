# Making etcd disposable: the nodes' side

## The problem

One bad sector in one member of etcd could destroy queries and tokens on all three, since the others copy the leader's file. Each kind of damage had its own cure, and an emptied
etcd waited for a backup. Yet the ledger in the store already had nearly everything. So nodes now have one cure for every doubt: empty etcd, and rebuild it from the store.

## Fences across a rebuild

A new etcd counts revisions from 1, and two rebuilds of one cluster give nearly the same numbers. A paused node could then pass a fence, or keep a stale table of tokens.

| option | verdict |
|---|---|
| Restart each node when it sees a new etcd | It drops connections, caches and the revocations that a node remembers, and a write that is already on its way still lands. |
| Raise the new etcd's revision past the old one | That takes one write for each revision. |
| Tell etcds apart by their cluster ID | A bundled etcd keeps its ID, and so does one that is rolled back. |
| **Put an era in the high bits of every revision** | Chosen. The client reads the era's key in each transaction, and a condition on a revision also checks that revision's era. No caller had to change. |

The extra read also ended another bug. etcd answers a transaction that has only conditions from one member's state, and six callers relied on the opposite.
Lease IDs needed nothing, since etcd makes them from its member's ID and its clock.

## A late mark is no loss

A frozen gateway could store a mark long after etcd had dropped it, and nodes took that for a rollback. Comparing the marks' times would have trusted clocks.
A stored mark now names its revision, and etcd keeps a horizon up to which it needs none. Each rebuild moves the horizon too, so nobody has to enter the missing marks.

## What only etcd had

- **Tips of live graphs.** A follower stores its record every two seconds. I first thought that enough. But a stream is named by its run, which is a random number that only etcd had.
  So the copy also names a length of the run, and the newest length rejoins by the proof that a save needs. Giving every stored length the run unproved could give a wrong answer after a fork.
  Earlier lengths are proved when first asked about, since proving all would take time in the square of their number.
- **Ages of claims.** One object for each round of cleaning. My first version compared only the renewal's number, and its test expired a recording that had just been uploaded again:
  that path stored a new label, but no renewal. Now both count, and under retention every acknowledgement stores its renewal.
- **Ages of queries** need no copy. The rebuild makes the calendar from the times at which they ended, by the earlier of the host's clock and the store's.
- **Backups** are restored below a prefix and go through the ledger. Putting their absent keys into a rebuilt etcd would have revived the pins of queries that had ended.

## What emptying etcd ourselves uncovered

- Followers and the cleaner deleted a graph when etcd lacked its run. They now check etcd, and then read again.
- A node goes by its last look for a second, in which it would have refused valid tokens and given empty lists. It now looks again once any response is of another era.
- A claim whose label was damaged in the store survived a rollback, but not an emptied etcd. It now comes back private and held.
- The cluster's status needs a token during a rebuild, so the tokens come back first.

A node tells a restart of most members from a partition by their ended streams together with a higher term. Connections that are reset during an election look the same, and cost a needless rebuild.

## Measured

A cluster of 0.3.0 with a live run, tokens, readers and answers was upgraded, filled, and then lost every disk of etcd under running nodes. Nothing was lost, and the follower went on from its last tip.
With 1,002 small recordings and 5,000 queries, the rebuild took 9.0 s, of which 2 s are a fixed wait. That is one run, on the bundled Ceph, with a load of 105 on 32 cores.
The target of 60 s for 16,000 recordings, 300 live runs and 20,000 queries was not measured. These figures suggest that it is missed, since each recording and each earlier length still costs reads of its own.

## Tests that are gone

- `an_idle_node_secures_the_changes_of_an_older_node_that_joins_later`: nodes of different releases no longer serve together.
- `an_etcd_that_goes_back_to_before_the_ledger_began_gets_its_entries`: nothing gates the ledger any more, so that case is an ordinary rollback.
- `an_emptied_etcd_gets_the_ledger_only_once_it_awaits_no_backup`: nothing awaits a backup, so its successor demands the ledger at once.
