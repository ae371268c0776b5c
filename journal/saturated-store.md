# A slow store is not a lost one

**Problem.** A cold query makes every node read at once, and a full-size one reads over 60 GB. On four real workers with nothing
broken, nodes reported the store lost, and two queries changed coordinator. One of them read twice as much as it
should. With 1,000 processes on two gateways, a cold burst took 32 s where it had taken 6.6. Each reaction added to the load that
had caused it.

The logs of those runs explained more than the counters had. Most of the 4,106 "changes of gateway" were probably second attempts at
three gateways that were listed and never started, which fail at once and are tried again every 0.5 s. And on several nodes the first
request after over a minute of rest failed within 20 ms, which fits a connection that the gateway had given up after its 65 s. We now close
them after 50.

## Telling the two apart

| option | |
|---|---|
| Wait longer before the alarm. | Not built. A node that is cut off would hold up queries for as long. |
| Ask peers whether they can read. | Not built. It needs a message, and under saturation some can and some cannot. |
| **Knock:** open a bare TCP connection to each gateway. | A kernel accepts it however long the queues are. If most accept, the silence may last 5.3 s, and otherwise 0.9 s as before. |

The price is that a node whose gateways *all* accept and never answer knows it after 5.3 s, and no longer after 0.9.

Silence used to end with any answer, even if other requests were still waiting, and only a new request began another. It now runs from
the last bytes received. In `bench/stalls`, a node cut off from the store cost two cold queries 25 and 26 s before, and 0.5 and 1.8 s
after (one trial each, side by side). That hole is our explanation; an earlier trial had not met it.

## Not adding to the load

- **One scout.** All gateways read a chunk from the same daemon, so a second attempt cannot pass a queue there. Only one request in each
  span of patience is repeated, and the rest follow if it wins. A paused gateway costs the others one more round trip.
- **The queue is on the node.** Eight restores asked for some 200 chunks at once. A node now has three for each core under way, and two
  more for all else, so a running replay or a warm query does not wait behind them.
- **A wait for the store is not a dear epoch.** It used to count in a replay's pace, so tails went to other nodes, which each read a
  checkpoint for them. It now counts only once it is four times the query's usual restore.

`simulate saturated-store --large` has 800 cores, 720 checkpoints, and 30 hosts that each send one chunk at a time. With no limit on
the store the query takes 8.8 s and reads 72 GB. Medians of three seeds, in seconds, with the mean GB read:

| the store's GB/s | 2 | 3.5 | 5 |
|---|---|---|---|
| waits count in the pace | 58.8 (101) | 30.3 (82) | 20.7 (74) |
| no help between nodes at all | 42.7 (72) | 26.6 (72) | 20.6 (72) |
| **waits do not count** | 43.0 (72) | 26.5 (72) | 20.5 (72) |
| that, with no limit on a node's fetches | 41.9 | 25.6 | 19.5 |
| that, with two chunks of events fetched ahead | 43.7 | 27.5 | 21.4 |
| that, with each restore served whole before the next | 44.3 | | 21.5 |

So the limit on fetches **costs** up to 5% in this model, which has no timeouts and no gateways to choke. Starting some replays early
gains nothing: the query waits for the last, and the early ones' events delay its checkpoint. Chunks that a node's checkpoints share
were already fetched once. What is left is to read less: about 10 of the 72 GB are chains of checkpoints that two nodes both need.

Never counting a wait was wrong for one node with a slow link: `simulate slow-link` took 5.2 times the usual wait. Counting the excess
gave 4.2, a second copy as for a stuck restore 2.1, and expecting an overdue chunk to take as long again 1.7 (medians).

**On 1,000 processes** (`bench/crowd --nodes 1000`), the builds took turns on a machine at a load of 70 to 200. All answers were exact.
The old build did not repeat its 32 s, and the new one also has faster replays, so the gain is not this work's alone.

| 50 cold queries | `932653e` | after |
|---|---|---|
| median wait, s | 6.5, 5.2 | 3.5, 4.2, 3.7 |
| longest wait, s | 13.5, 7.6 | 5.4, 6.0, 5.0 |

## Other rules that took a delay for a loss

| rule | change | simulated |
|---|---|---|
| A successor planned without workers that answered 0.3 s late. | If the others hold only part of the span, it waits up to 1 s, by the size of an epoch. | With `--upset failures`, 61.0 s became 47.3 at 2 GB/s, and 25.2 became 24.2 at 5. |
| A page that queued for 2.5 s cost its worker every epoch, and was sent again every 0.4 s. | A lane that brings other pages is trusted, and the repeats' waits double. | No epoch moves on links that take 0.3 s a page. |
| Four workers that fell silent on one epoch failed the query. | Three must also have left the cluster. | Six cuts in a row no longer fail it. |

**Tried and dropped:** giving epochs back to a worker that returns before anybody has begun to log. With ten false alarms it took
22.8 s either way, since a restore cannot be abandoned and the helpers read their checkpoints all the same.

## A silent storage host

Reads waited for Ceph to mark the daemon down, and went on 0.2 to 0.3 s later. We guessed that an idle gateway was slow to hear of it,
but other reads meanwhile did not help (medians of five: 3.0 s without, 3.3 s with). The time is up to 1.4 s until the next ping, 2 s
of grace, up to 1 s until the next look, and the interval between reports. Only the last can go without a shorter grace, which a
saturated host would trip. Setting it to 0 took the stall from 3.5 s to 3.1 (medians of 16; the longest 4.2 and 3.6). That is **still
over the aim of 3 s,** does nothing for a slow disk, and has no test, since it is a matter of time alone.
