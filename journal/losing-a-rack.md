# What waits when a third of the machines freeze

## The problem

A stress test of 0.3.0 froze a third of the nodes, a member of etcd, a monitor, a gateway and two of six storage hosts. No answer came for 42 s. We wanted to know what each kind of request waits for, and to let all go on that does not need the lost copies.
**The first is answered. The second is not achieved.**

## The runs

Each is one run of the bundled cluster on one busy machine, at `dbde7812`, with three nodes and two gateways. Each second we listed the recordings, and asked for a status, an event, a chunk and a linked query. Most runs also asked about three live runs.

| frozen | Ceph marks the hosts down; out | all requests are quick again after |
|---|---|---|
| a node, a member of etcd, a monitor and a gateway | | none waited over 0.4 s, but an upload 3.5 s |
| two storage hosts | 4 s; 6 s | 7 s |
| all of those, in three runs | 6.5 to 11 s; 10 to 13.5 s | 11 to 15 s, uploads and live runs too |
| the same, in a store that behaves like a large one, in two runs | 8 to 12 s; 11 to 15 s | **only when the hosts woke,** after 50 and 60 s |

For the last row we set `osd_max_pg_log_entries` to 10, and `osd_recovery_sleep` to 2.

## What they wait for

1. **Every request waits for the store,** even a list, since no data leaves a node before its audit entry is stored. Until the hosts are marked down, 14 of 15 placement groups have one of them, and hang.
2. **Marking them down takes 4 s, or up to 15 s if a monitor has frozen too.** The reports must wait for an election, and for their senders to find another monitor.
3. **Then two groups in five have only two copies, and serve nothing.** In a small store that ends as soon as a third host is chosen, because the group's log still holds all its history. So our tests never saw more.
   In a store whose logs have been trimmed, the third host counts only once it has the whole group. That takes as long as the copying.
4. **A write needs two groups,** one for its bytes and one for the bucket's index. Of our own requests straight to the gateway, three reads in four were answered, and one write in four.
5. **A node stops at the first round of its ledger whose five names are all stuck.** It tries no sixth.
6. **The gateway stops once 64 requests are stuck,** since each keeps a thread, whether or not its sender has gone. That took about 33 s.

## What we tried

`524edc53` tried a stuck round under a new name each second. In one run, requests went on from second 13 to second 28, and queries took 2 to 9 s. Then the gateway had no thread left. In another, with more stuck reads, hardly any got through.
The further names also use the threads up sooner. So we reverted it.

These were not tried:

| option | why not |
|---|---|
| more threads in the gateway | they only put it off, by the few seconds that each stuck request buys |
| a time limit on the gateway's own operations | a write that has timed out may still be applied, after the gateway has cleaned up what belongs to it |
| `min_size = 2` while hosts are lost | a round of the ledger would be acknowledged on two machines |

## What would help

The copies must lie so that one failure takes at most one of the four, which needs four racks and a placement rule that knows them. The bundled store knows only hosts. A company's own store can do it, and the guide now says so.
Two lost hosts among 60 stop only 0.3% of the groups, so there the ledger's five names suffice. Whether stuck reads then use up the gateways was not tried.
