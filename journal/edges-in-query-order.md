# Storing edges in the order in which queries follow them

**Problem.** The graph was stored in order of time. A popular value, or a running total, had a few bytes in each of thousands of blocks, and a query decoded every one of those whole.
On the routing server at 1e11 instructions, the worst of 1,000 forward queries decoded 442 MB of rows to write 7.6 MB. The floor, at 10 ns for each run that the answer needs, was about a millisecond at the p99, where the reader took a second.

## The options

These are prototypes at 1e11, in CPU time on a shared machine, with the graph in memory.

| option | what it gained by itself | |
|---|---|---|
| [flatten chains](flattening.md) | forward p99 from 0.86 to 0.33 s | kept |
| reverse edges alone | the worst query took 2,816 round trips and 50 s | |
| reverse edges, flattened | p99 of 343 round trips at 1e10 | |
| the same, with each total's versions numbered in a row | 17 round trips; forward p99 70 times less than flattening alone | kept, as families |
| unions copied in that order too | the busiest statement 48 times less, a report 7 times | kept |
| a faster codec | decoding is 28% zstd and 44% unpacking, so a free one would gain under 4 times | not built |
| blocks of 8 KiB | p99 16% less, for a graph 21% larger | |
| a sweep with one bit for each node | 1.1 ns an edge against 13, but it grows with the run and does nothing for rows | |
| reverse edges under `index` | the median fell from 13 to 1 ms, and the p99 **rose** from 3.6 to 5.8 s | dense segments keep a coarse index |

**Decision.** Each volume has [an index](../crates/core/graph/FORMAT.md#the-index) of reverse edges and copied unions. The prototype numbered a forest of all unions, which a growing run cannot do:
a forest for each volume would cost four dependent round trips for each, and a renumbering at every merge. So a union inherits a *family* from a parent once, and no key ever changes. Volumes merge as sorted lists do, and all are asked in one round trip.

## What was built, against `363c7e0`

`graph_costs` at 1e10 under `data`, seed 5, 32 epochs, 300 random inputs. These are CPU times on a busy machine, and counts of bytes.

| guest | forward p99, ms | read at the p99, MB | graph, MB | recording, MB |
|---|---|---|---|---|
| `routing` | 250 → 8.6 | 18 → 0.94 | 171 → 262 | 563 |
| `sqlite` | 18.5 → 2.6 | 1.04 → 0.16 | 10.4 → 17.6 | 52 |
| `compactor` | 20.7 → 1.3 | 1.91 → 0.07 | 41 → 47 | 191 |
| `mixer` | 3.0 → 0.4 | 0.28 → 0.03 | 36 → 40 | 182 |
| `chains` | 83 → 9.1 | 4.56 → 0.89 | 13 → 27 | 30 |
| `skew` | 3.0 → 1.5 | 0.14 → 0.03 | 2.7 → 4.1 | 109 |
| `duktape` | **50 → 104** | **2.0 → 5.05** | 6.3 → 12.5 | 122 |

The backward p99 of an ordinary output stayed at 1 to 2 ms. On `routing`, writing the segments and the index takes 25 s of a link's 85, where it took 12.5: a link costs about 18% more CPU.

**`duktape` lost.** A tenth of its inputs reach most of the interpreter's heap. The search along the edges gives up only after it has cost half a scan and a free megabyte, and then the scan is still to do.

Giving up sooner was tried later, and dropped. Each setting that gains `duktape` much makes some query on `routing` give up too, which costs that query far more. These are forward queries by byte, in CPU milliseconds:

| the search may cost | `duktape`: p99 | `routing`: p99; the most |
|---|---|---|
| half a scan and 1 MB, as it is | 110 | 12; 36 to 46 |
| an eighth and 1 MB | 92 | |
| an eighth and 0.25 MB | 84 | **151**; 170 |
| a sixteenth and 0.25 MB | 68 | **162**; 181 |
| as it is, but look-ups outside families count 4 times, and the scan reads less of the index | 84 | 12; 47 |
| the same, 8 times | 76 | 12; **158** |

The fifth row is safe for these two runs, but within a factor of two of that cliff. About a quarter of the slowest query is decoding the index, and the rest is the scan.
`duktape`'s all-to-all costs more CPU partly by choice: 25 parts take 0.88 s in all and 0.08 s each, and 8 parts take 0.64 and 0.13.

**Under `index` nothing cured the tail.** On `routing` at 2e9, the forward p99 went from 2.0 to 1.5 s at the event grain. It is a scan of all that follows the source, on one core, so it grows with the run.
The backward p99 **rose from 0.33 to 0.75 s**, and from 19 round trips to 67, since gathering ancestors level by level is slower than a sweep where few of them have copies. So the gathering has to know when to give up:

| it gives up once it has decoded | backward p99 under `index`, s; round trips | a report under `data` at 1e10, s; MB read |
|---|---|---|
| twice all the unions (as first built) | 0.75; 67 | |
| half as much again as for the first time | 0.79; 62 | 0.15; 6.5 |
| an eighth of the lasting unions, and 0.5 MB | 0.27; 48 | 0.26; 8.5 |
| the same, with each transient block free once | 0.24; 48 | 0.25; 8.5 |
| the same as the third, plus what it has read of the index | 0.37; 53 | 0.25; 9.0 |
| never, for that report | | 0.15; 6.5 |

My guess that the same blocks were decoded again and again was wrong, as the second row shows. Every limit that helped under `index` also ended the report's gathering, so the third is kept, under `index` only.
It still takes more round trips than the sweep alone did.

**Another wrong guess.** A profile of the forward scan under `index` had 31% in collecting the values of a node's parents. Stopping at the first parent that holds every source gained nothing that could be measured, and was dropped.

## Making the index with fewer round trips

On [100 workers](hundred-workers.md), naming families and sorting entries waited for the store: each read one segment's streams after another. Now they read the streams of up to 64 segments together.
On `routing` at 2e9 in 640 segments, naming takes 12 round trips where it took 70, and the 64 tasks that sort take 3,713 in all where they took 6,295. The rest look up families, and small unions in earlier segments. It has not been timed on a cluster.
