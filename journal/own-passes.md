# A query's own passes on dense guests

**Problem.** The passes still serve every cold query, and every guest too dense to link. All-to-all on `blowup` at 5e9 instructions
took them 295 s of CPU, where the oracle takes 43. Hops no longer overlap either, so the time in `Chain::cross` is a query's wait.

**How it was measured.** `crates/core/passes/examples/stage_costs.rs` runs one query's stages over mapped summaries. Figures are CPU
seconds of single runs, on 32 cores at a load of 20 to 110, and repeat within about a fifth. *Serial* is what the chain would wait for with
8 idle threads: its own CPU, and an eighth of what it shares out. It assumes that the shares are even, which flatters it. A window has 5
minutes of sources and an hour of sinks. Each answer had the oracle's checksum, or the old passes' where the oracle did not finish;
`learner`'s window in bytes and its all-to-all had neither.

## What the profiles showed, and what was done

| where the time went | options | chosen |
|---|---|---|
| `blowup` made a deferred union for most vertices, though few had a new set | count holders and build sets at once; or see that a union adds nothing | A union with one of its own operands, or of theirs, is that union. No label is counted or freed in a sweep. |
| building what was deferred | walk from each wanted set, up to three times; or plan | One backward pass gives each union up to two owners. Any other is built, and dropped after its last use. |
| a sweep marked vertices, noted edges, and then moved labels | one pass with a label for each vertex; or for each block | A block has one label until it needs 64. `blowup`'s forward chain: 191 s to 25, with the two rows above. |
| decoding the same edges again and again | a cache of decoded shapes | `blowup`'s two chains: 45 s to 22. With one label, most blocks repeat the last result of their shape. |
| `learner`'s dense sets had a node for every 64 members | leaves of 1,024 | Its window: 191 s to 40, with the rows above. |
| the 32 weights of one step had equal sets under different labels, and that spread | a second way in the cache of unions halved the 40 deferred unions of a step; or look deeply into a label that goes to many vertices | The second leaves 1.2 a step. The window fell to 12 s. |
| the pruning stage swept again what the chain had swept | keep the chain's marks | The stage only joins bytes: 24 s to nothing on `blowup`. |
| each shard had its own list of sets, so a union renamed every run | one table for the frontier | Runs between changes are copied in bulk, and a shard keeps a bitmap of its places. |
| under `index`, parts with several labels repeated each other and gave up | sweep the label that includes all others first, as before; or each common label by itself | The greatest label had 2 of 70,000 seeds. With the second, one output's chain at 3e10 fell from 6.8 s serial to 2.1. |

## Before and after

CPU of all stages, without the replay. *Before* is one thread; *after* has 8 threads on the chain, which costs some CPU.

| at 5e9 | oracle | replay | before | after | of which serial |
|---|---|---|---|---|---|
| `blowup`, all-to-all, events | 44 | 93 | 295 | 35 | 7.1 |
| `blowup`, all-to-all, bytes | 38 | 93 | | 33 | 6.5 |
| `blowup`, window, events | 8.4 | 16 | 4.0 | 1.6 | 0.2 |
| `blowup`, window, bytes | 6.9 | 16 | 6.1 | 2.3 | 0.4 |
| `learner`, window, events | over 330 | 30 | 191 | 16 | 2.5 |
| `learner`, window, bytes | over 330 | 30 | | 32 | 4.2 |
| `learner`, all-to-all, events | over 330 | 114 to 200 | | 288 | 87 |
| `compactor`, all-to-all, events | out of 12 GiB after 288 | 34 | 52 | 11 | 0.7 |
| `compactor`, window, bytes | 14 | 6 | 2.5 | 1.5 | 0.1 |
| `mixer`, all-to-all, bytes | 49 | 8 | 26 | 22 | 2.1 |
| `chains`, all-to-all, events | 58 | 5 | 7.3 | 7.9 | 2.3 |
| `chains`, all-to-all, bytes | 194 | 5 | 30 | 22 | 4.1 |
| `routing`, all-to-all, events | 71 | 13 | 18 | 13 | 1.0 |
| `routing`, all-to-all, bytes | 197 | 13 | 44 | 32 | 2.0 |

A window's replay is taken as a sixth of the whole, but `skew`'s holds its dear phase. Every other window took under 1 s, and every other all-to-all under 4 s.
All-to-all in bytes was not run on `compactor` or `learner`, where the oracle did not finish either; `learner`'s would be about a terabyte.

An eighth of the replay and the parallel stages, plus the serial time, is under a third of the oracle's time in most cases. It is about 0.4
for `skew`'s window and 0.3 to 0.5 on `blowup`, and the replay is most of both. For `learner`'s all-to-all it is about 130 s.
**Those are sums, and not waits that were measured.**

The whole engine on 8 cores, at a load of 20 to 60, took 1.4 s for `routing`'s window and 6.7 s for its all-to-all, and 1.9 s for
`compactor`'s window. **`blowup` missed:** its window took 5.8 s, nearly all in sealing, and its all-to-all 36 s. The forward chain had been
given one thread, because launches filled the queue when it began. With all 8, that run took 23 s, of which 14 were the replay.

Private memory peaked at 33 MB for `compactor`'s all-to-all (1,142 before), 188 for `routing`'s (310), and 61 for a REPORT at 3e10 (88).

| narrow, `routing` at 3e10 | summaries | chain before | on one thread | on 8: CPU | on 8: serial |
|---|---|---|---|---|---|
| one REPORT, bytes | 150 | 2.4 | 1.8 | 2.4 | 0.5 |
| the same | 16 | 0.66 | 0.52 | 0.9 | 0.17 |
| one output under `index`, bytes | 78 | 9.2 | 6.7 | 14 | 2.1 |

Packing and unpacking the REPORT's frontier take 22 ms of CPU together, and 5 ms on 8 threads.

## Does pruning pay?

| CPU, and serial | with | without |
|---|---|---|
| `routing`, all-to-all | 13.0, 1.0 | 18.4, 4.3 |
| `blowup`, all-to-all | 34.6, 6.7 | 36.9, 6.2 |
| `compactor`, all-to-all | 11.1, 0.8 | 7.9, 0.4 |
| windows in bytes: `routing`; `blowup`; `compactor` | 0.7; 2.3; 1.6 | 0.5; 1.4; 0.9 |

A set that nobody wants is no longer built within a hop, so pruning now pays only by keeping dead locations out of the frontier.

## What lost

- *Batching and prefetching the labels that go to distant blocks.* A tenth faster on a REPORT, and half as fast on `compactor`'s pruning.
- *Dividing the seeds by vertex, and not by address.* It saved a tenth of the CPU under `index`, for a sort on the chain's own thread.

## What is left

- Under `index`, the chain takes about 2 s for 3e10 instructions on 8 threads, so some minutes at 3e12. The parts of a sweep visit the
  same blocks, which doubles the CPU.
- Going forward with many labels through one connected region, as on `learner` or under `index`, a hop has one thread.
- At byte grain, a copied string has a run and a set for each byte.
- A launch has one thread, and a REPORT's takes 0.25 s.
