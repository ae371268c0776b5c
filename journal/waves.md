# When summaries outgrow memory and disk

**Problem.** A query held every summary that it would need, from the moment that it was sealed. By extrapolation, an `index` query
at full size needed 1.9 TiB, which was more than 100 nodes were sure to have. Scaled down, at `932653e`, five of six such queries
ended with `over_budget`, even with summaries only a fifth larger than the room.

## The design

- **Room** is a node's 30% of memory, plus what its file system can take above the [reserve](disk-reserve.md).
- **A node holds what it needs soonest,** and defers the rest, which is neither replayed nor kept. All nodes order queries and
  epochs alike, and each always holds its first epoch, so none waits for another's room.
- **Sizes are watched, not predicted.** Nothing is estimated until a query's summaries fill an eighth of the room, so a query
  that is far from the limit never meets any of this.
- **The coordinator deals again, in waves,** if the pass would wait longer than it takes to repeat the work so far. Blocks that fit go
  round and round the workers, so each replays its next while the pass crosses the others'. The cuts depend only coarsely on what was
  measured, so that other queries find the same ones.
- **Two passes** replay again what did not fit. Each epoch keeps the frontier that pruned it, packed, and is pruned again alone.
- **An evicted part is not cut again.** A missing epoch is shared among idle cores in quarters of the grid's, and no finer.

## Options

`simulate cramped-backward --large --percent N`, and its `forward` and `wide` kin: 100 nodes of 8 cores, one seed, passes that cost
nothing, at `26ba97d`. Each figure is the wait, and then the replay, for each second of the same query with room to spare (66 to 68 s).

| summaries / room | 1.2 | 2 | 5 |
|---|---|---|---|
| backward, deferring alone (`MOST_DEALS = 0`) | 8.4, 1.85 | 11.0, 2.55 | not measured |
| **backward, in waves** | **1.16, 1.14** | **1.35, 1.16** | **1.54, 1.30** |
| forward, in waves | 1.15, 1.14 | 1.29, 1.16 | 1.49, 1.29 |
| two passes, in waves | 1.54, 1.46 | 2.08, 1.77 | 2.81, 2.35 |

Deferring alone finishes, but the pass waits at node after node. Dealing every `index` query in waves from the start was not built:
it needs a guess at the guest's density, and would add crossings of the network to queries that fit.

Real engines, one process a node with a small file system each, on routing at 1e10 under `index`. The machine's load was 30 to 130, so
waits say nothing, and the figure is the instructions logged, for each one of the run. Every answer had the digest of the roomy run.

| summaries / room | | backward | forward | two passes |
|---|---|---|---|---|
| 1.2, on 4 nodes | `932653e` | failed | 1.62 | failed |
| | in waves | 1.17 | 1.10 | 1.66 |
| 2.1, on 4 nodes | `932653e` | failed | failed | failed |
| | in waves | 1.09 | 1.06 | 1.75 |
| 5, on 2 nodes | in waves | 1.02 | 1.04 | 1.88 |

The runs on 4 nodes used drafts of `26ba97d`. The first try of two passes at 1.2 was stopped by its limit of 120 s, with no trace. Three more, traced, took 57 to 109 s and never stood still.

## What went wrong

- **A hang,** found by `simulate cramped-storm`. Going backward, an epoch that had been moved and was told to wait came first in the
  order of the pass, and held all the room, while the gathering waited for a later one. Epochs that are asked for now come first.
  The first seeds to miss their deadline had all been merely slow, so I took every miss for that. Lifting the deadline told them apart.
- Workers that had replaced others were left out of the deal, and a run on them was crossed one block at a time.
- Emptying memory under pressure dropped whatever a full disk could not take. Now that is the last resort.

## Misses

- **`cramped-storm` misses its deadline of 900 s on a few seeds in a thousand,** such as 842, 886 and 8100321. There several queries
  take turns in a room of as little as an eightieth of the run. With the deadline lifted, 4,000 fresh seeds all ended
  exactly: the 99th percentile was under 600 s, and the worst 1,689 s. `make test` runs seeds 0 to 299, which meet it.
- Queries that do not fit share a replay only while they keep in step. Otherwise each waits for the older ones, and replays for itself.
- A backward query whose findings also pass [their budget](findings-within-a-budget.md) replays what does not fit for each stretch of them.
- Under `data`, short epochs spend much on plain replay from their checkpoint. With plain replay only 2.5 times as fast as logging,
  five times the room cost 3.8 times the wait, on 16 simulated nodes.

## On real machines

On 99 workers the full size fitted, at 877 GiB, thanks to [smaller summaries](smaller-summaries.md). On 32 it did not, and went in waves
that held 400 GiB at most. Logging took 13,400 core-seconds against 12,500 with room, and the query took 284 s on a third of the cores.
