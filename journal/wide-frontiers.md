# Wide frontiers on the serial chain

**Problem.** A narrow query can have a wide frontier: one REPORT reply of the routing server draws on every shipment. Warm, at
1e10 instructions, that took 5.0 s, and all-to-all 105 s, most of it in hops that wait for one another.

All figures are single runs, from a 32-core machine with a load of 25 to 170 from other work. Trust the CPU times more than the
waits. At 1e9 and 1e10, the answers had the same digests before and after.

**What a hop did.** Counters in the hop showed, for one REPORT and a typical epoch of 48:

| runs coming in | of which arrive at a port | vertices swept | runs made | CPU |
|---|---|---|---|---|
| 440,000 | 16,000 | 56,000 of 5.9 million | 6,400 | 60 ms |

So the graph was not the cost. Runs that only pass through were: each had a 24-byte set with an atomic count, cloned twice. With all 407
statistics replies, 663,000 runs had 643,000 different allocations, because the same union was made anew for each shipment.

## What was done

Routing server, 1e10 instructions, 48 epochs, warm, 16 jobs, `data`. Each cell is the wait and the CPU, in seconds.

| | one REPORT, bytes | 407 replies, events | a window, events | all-to-all, events |
|---|---|---|---|---|
| before | 5.0, 4.4 | 53, 69 | 3.5, 5.8 | 105, 249 |
| shards, numbered labels, helpers | 1.5, 2.0 | 3.3, 14 | 1.2, 3.0 | 69, 298 |
| and deferred unions, two prunings | not run | 1.9, 13 | 0.58, 2.3 | 6.0, 68 |

- *Shards.* A frontier is cut every 128 KiB of address. A run is three numbers, and each shard lists its own sets. Shards are
  filtered, united, packed and unpacked side by side, on the node's idle cores. No other size was tried.
- *Numbered labels.* A sweep copies numbers, counts holders without atomics, and remembers its last 1,024 unions.
- *A divided sweep.* The arrivals are swept in parts too, and the results united. Parts may repeat each other, so a sample of the
  blocks is watched, and past three times one sweep's work the parts stop and one sweep does it all. One REPORT under `index` at
  1e9 took 0.51 s on 16 cores against 1.0 s on one, and its hops 1.05 s of CPU against 0.51 s.
- *Deferred unions.* A sum over the heap copied a path of a tree for every shipment. Now it leaves a node with two operands, and
  only the sets that reach a port are built, from their sorted leaves. All-to-all's harvests fell from 212 s of CPU to 33 s.
- *Two prunings.* The pruning pass marked one set of vertices. So the forward chain computed every REPORT's sums, which some sink
  uses and which also lead to a dead reply buffer. Now the chain visits only what leads to a live exit. The launch's sweep is
  kept as the other mark, so pruning does not repeat it: 9.4 s of CPU became 1.7 s.

**Scheduling was quadratic.** Every finished step rescanned a node's epochs, and every page resent its orders. Now a worker looks at
the epochs that were touched, and a coordinator amends long orders. Routing server, 1e9 instructions, one node of 8 cores, warm:

| epochs | a small reply | one REPORT | all-to-all |
|---|---|---|---|
| 3,204, before | 14.8 s | 21.9 s | not run |
| 3,204 | 0.17 s | 1.2 s | 8.5 s |
| 801 | 0.05 s | 0.61 s | 4.8 s |

Each tick still touches every epoch, so a missed touch would cost time and never an answer. A temporary check that a tick starts
no step found none in the simulation's and the engine's tests.

**Between nodes,** a frontier of REPORT at 1e10 packs into at most about 0.3 MB, in 3 ms, and unpacks in 1.5 ms on 8 cores.

**At 1e11,** on 32 jobs and warm, against a cold REPORT in the same run. The digests agree between the two runs, whose cuts differ.

| load | cold REPORT | one REPORT | a small reply | a window | all-to-all |
|---|---|---|---|---|---|
| about 40 | 27 s | 1.2 s | 0.018 s | 2.4 s | 58 s |
| about 90 | 91 s | 5.4 s and 5.9 s | 0.032 s | 6.7 s | stopped after about 110 s |

Of REPORT's 1.2 s, its launch took 0.23 s on one core and the hops 0.65 s; its answer has 19 million runs. A faster cold query
would leave it above a twentieth. Dividing the launch is the next thing to try.

[cheaper-hops.md](cheaper-hops.md) goes on from here, and finds that changes of node do matter.

## What was not done

- *Streaming the pass-through ahead of the sweep.* It needs frontiers in several parts on the network. With shards, a boundary
  between nodes costs about as much as one hop, and comes once in eight epochs, so there was little left for it to gain. Not built.
- *Dropping the pruning pass.* On this guest it does not pay. A window took 0.30 s and 0.8 s of CPU without it, against 0.50 s and
  1.5 s with it, and all-to-all took 52 s of CPU against 44 s. It stays, because without it the cost follows all that the
  sources touch and not the answer, and a window is well within its target.

## Wrong guesses

- *That numbered labels would help all-to-all.* They made its harvests 60% dearer. The profile was all freeing and allocating,
  probably because remembered unions die late and cold.
- *That deferring could only help.* On the `chains` guest, all-to-all went from 33 s of CPU to 58 s: a seal over 4,096 accounts was
  built by adding one account after another to a new tree. Taking middling sets apart, and starting with the largest, gave 10 s.
