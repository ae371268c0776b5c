# Linking in parallel

**Problem.** Linking had two serial scans: *mark live* from the last epoch to the first, and *name* from the first to the last. Each hop cost by all that the epoch reads, and
packed and shipped the whole live state. On 80 real cores the routing server at 3e11 instructions took 178 s, of which *name* ran on one core for 120 s and *mark live* for 24. The full size would
have taken twenty minutes, where the target is two. The link of `compactor` had not ended after four minutes.

Unless stated, figures are CPU seconds from single runs of `crates/core/graph/examples/graph_costs.rs` under `data`, on a machine under a load of 50 to 150. Sizes and counts are exact.

## The options

Which epoch last wrote a location, and which reads it next, depends on no other location. What ties locations together is what an epoch makes from earlier values alone: its *transfer*.
So the question was how little of that has to stay in order. This is the routing server at 1e11 instructions, in 120 epochs:

| design | serial CPU | state at a hop | a hop | unions and copies on the chain, an epoch | graph |
|---|---|---|---|---|---|
| two chains over everything | 13.0 s | 3.5 and 15 MB | 0.09 and 0.29 s | 6,927 and 35 | 1,541 MB |
| sharded scans, in which every entry counts as needed; one chain names the transfers | 2.1 s | 2.6 MB | 0.13 s | 90,015 and 73,348 | 1,572 MB |
| **sharded scans, and two chains that mark and name only the live transfers** | 0.5 to 0.75 s | 0.14 and 0.19 MB | about 0.01 s | not counted | 1,569 MB |

The graphs are without the skeletons and the changes, which came meanwhile. Three other designs were not built:

- **No chain at all,** with a node for every carried union and copy. A counter that no input touches would then be a path through every epoch, which each reply that prints it would walk. `compactor`'s graph would hold every move.
- **A tree that composes neighbouring transfers.** Its top levels still hold the whole live state, which is about 700 MB at full size by the estimate of ten times that at 1e11.
- **One chain that never moves.** It spares the hops, but the look-ups alone were 11 s at 1e11, and so over five minutes at full size.

*Wrong guess:* that giving up exact liveness would cost graph size and nothing else. The graph grew by only 2%, but the chain got thirteen times the unions and 2,000 times the copies: counters, and pointers in
linked lists, that no output ever shows. Following only the transfers backward removes those, and is cheap because few are live. A value that an input of its own epoch reaches is still kept whenever its entries are, live or not.

## What it costs now

| guest | replay | on the shards (the longest of 64) | **on the chains** (before) | drop dead | write segment | other steps | buckets |
|---|---|---|---|---|---|---|---|
| routing 1e11 | 328 | 14.6 (0.30) | **0.51** (13.0) | 58 | 91 | 10.6 | 22.5 |
| `compactor` 2e10 | 128 | 0.48 (0.01) | **0.18** (3.2) | 15.0 | 2.5 | 2.9 | 0.7 |
| `chains` 5e9 | 5.5 | 0.01 | **0.001** (0.009) | 0.42 | 0.25 | 0.02 | 0.06 |
| `mixer` 2e9 | 3.3 | 0.09 | **0.006** (0.019) | 0.39 | 0.18 | 0.08 | 0.04 |
| `learner` 5e8 | 14.8 | 0.03 | **0.002** (0.08) | 7.1 | 12.8 | 0.1 | 1.7 |
| `blowup` 3e8 | 8.1 | 0.03 | **0.66** (0.87) | 4.0 | 4.6 | 0.8 | 0.1 |

With a core for each task, routing's critical path after its replays is the sum of each stage's longest task and of the chains: 4.0 s, where it was about 17. All of linking is 197 s beside the replay, where it was 191.
`blowup` gains little, since its stencil is one large transfer.

On 80 real cores at 3e11 instructions, from cold, at `2886ec8`:

| seconds | in all | replays end at | mark transfers | name transfers | core-seconds |
|---|---|---|---|---|---|
| routing | **50.9** (178 before) | 24.4 | 4 | 2 | 2,150 (2,600) |
| `compactor` | **110** (over 240) | 36.5 | 27 | 30 | 3,330 |

A chain takes about twice as long there as in one process, since each epoch's files must be mapped. The routing server's accounts stop growing below 1e11, so at full size its chains should take about 50 s. That is an estimate.

**Why `compactor` did not end.** We have no trace of that link, so this is inferred. Its summaries filled all 66 GiB of room, so replays waited for the backward scan to free some. That scan walked every union of the running hash on one
core: 3.1 s at 2e10, and more than in proportion as the store grows. That walk is now in *extract*. What is left on its chains is the moving of every record in every epoch.

## Moving the data

Each epoch has four things to exchange with each of 64 shards, and one with each bucket: 1.2 million at full size. A task writes one file, a *bundle*, and its readers fetch single items from that node.
The planner hears of one blob for each task. A scan crosses the run in eight batches, so a sharded stage is 512 tasks however many epochs there are, and the next stage starts after the first batch.

The store would have been simpler, and the forward index used it. But that was 470,000 small reads at full size, of the kind that had saturated it, so the index now uses bundles too.
A bucket sorts groups of cells in place of merging through a heap. With 120 segments that saves only a tenth; we expect more with thousands, and have not measured it.

A run of 3,200 epochs and 64 shards on one machine showed two limits. Keeping every file passed the limit of 20,000 descriptors, so those that are cheap to make again are deleted.
And the planner took over a millisecond after each task, so it now goes through bitmaps and not the table.

## Losses

Every stage makes the same bytes from the same summaries, so a lost file is simply made again. A new summary is different: its epoch may be cut elsewhere, and then other values cross the cuts as transfers.
So it erases the marks of all earlier epochs, and all names. The simulation shows that less is not enough: keeping the earlier pruned epochs gives wrong rows.
A node that is lost before the buckets are written therefore costs most of the link, apart from the other nodes' replays.

The simulation also found a deadlock. A batch that had lost one epoch waited for its replay, which waited for the room that the batch's other summaries held. Such a batch is now formed again, shorter.
