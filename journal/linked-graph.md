# The linked graph: linking it, storing it and reading it

**Problem.** Every query crossed every summary again, and all-to-all never finished at full size. A prototype showed that one graph from all inputs to all outputs
is smaller than the recording. But it was linked serially, at the event grain only, and walked each row by itself. [The format](../crates/core/graph/FORMAT.md) says what is stored now, and [a later entry](reading-the-graph.md) how the reader has changed.

Figures are single runs of `crates/core/graph/examples/graph_costs.rs`, under `data` unless stated, with the graph in memory. Times are CPU seconds on 32 shared cores under a load of
20 to 100, so they are rough, and pairs were not always taken at the same load. Sizes and counts are exact. Nothing here ran on a cluster or above 1e11 instructions.

## Where it stands

| guest | replay | extract | backward scan | prune | forward scan | segments | buckets | pruned MB | graph MB | recording MB | edges an instruction |
|---|---|---|---|---|---|---|---|---|---|---|---|
| routing 1e11 | 285 | 8.7 | 1.3 | 50 | 7.5 | 70 | 16 | 1,964 | 1,588 | 2,116 | 0.0028 |
| duktape 5e9 | 9.1 | 0.10 | 0.003 | 0.11 | 0.000 | 0.10 | 0.01 | 1.9 | 1.8 | 52 | 0.0002 |
| sqlite 5e9 | 10.3 | 0.02 | 0.006 | 0.12 | 0.009 | 0.10 | 0.03 | 7.5 | 2.7 | 22 | 0.0001 |
| chains 5e9 | 4.9 | 0.00 | 0.005 | 0.30 | 0.001 | 0.15 | 0.03 | 6.6 | 6.2 | 15 | 0.0004 |
| skew 2e9 | 2.6 | 0.01 | 0.005 | 0.03 | 0.002 | 0.02 | 0.00 | 2.3 | 0.5 | 21 | 0.0001 |
| compactor 3e9 | 25.5 | 0.02 | 0.08 | 2.4 | 0.004 | 0.20 | 0.05 | 13 | 9.9 | 44 | 0.0003 |
| mixer 2e9 | 2.9 | 0.03 | 0.008 | 0.27 | 0.004 | 0.10 | 0.02 | 8.4 | 6.6 | 35 | 0.0005 |
| routing 1e10, `index` | 110 | 1.7 | 1.8 | 42 | 1.8 | 61 | 12 | 1,146 | 670 | 563 | 0.059 |
| blowup 3e8 | 7.7 | 0.02 | 0.54 | 2.6 | 0.008 | 3.1 | 0.07 | 12 | 5.9 | 5.6 | 0.13 |
| learner 1e9 | 23 | 0.02 | 0.11 | 11.7 | 0.008 | 15.6 | 1.7 | 277 | 325 | 5.6 | 0.28 |

Routing's graph is rows 605 MB, the forward index 367, events 210, lists 176, transient unions 156 and lasting ones 73. Halfway through that run the live set packs to 3.6 MB in 0.05 s,
and the names to 16 MB in 0.17 s. Unpacking takes two thirds as long.

| routing 1e11, event grain | CPU | round trips | MB read |
|---|---|---|---|
| one output, median / p99 of 300 | 0.8 / 1.9 ms | 5 / 9 | 0.12 / 0.24 |
| one input, median / p90 / p99 of 300 | 1.1 ms / 0.3 s / 2.2 s | 6 / 41 / 72 | 0.19 / 45 / 158 |
| a late STATEMENT; STATS; REPORT | 0.04; 0.6; 1.4 s | 26; 23; 12 | 36; 69; 61 |
| ten minutes of sources against an hour of sinks, in 34 parts | 9.5 s, the longest 0.6 | 34 | 497 |
| all-to-all, 4.5 GB of text, in 34 parts | 156 s, the longest 8.3 | 76 | 2,329 |
| the same at the byte grain, 94 GB, thrown away as it is made | 139 s, the longest 7.3 | 60 | 1,992 |

On the other guests that are not dense, the p99 of a narrow query was at most 24 ms. All-to-all had the SHA-256 of the query's own passes on eight pairs of guest and policy.

**When to give up.** The pruned size is within 1.0 to 4.5 times the graph's where the run is not dense, and up to a sixth below it where it is. But a regular stencil packs to a
seventh of a byte an edge, so `blowup` looks small and is slow to read. Edges tell the two kinds apart by a factor of twenty, so `link::edges` gives those too.

## Linking

The scans have [since been sharded](parallel-linking.md).

**What the forward scan evaluates.** Only a union that no input of its own epoch reaches can turn out clean or a copy. So only those, where a live exit needs them, are on the chain:
about 10,000 an epoch on routing. All the others get their keys in `prune`, with gaps where a union later vanishes.

**Names as pieces.** An array of names would take 8 bytes for each live byte. Lists of runs for each 4 KiB take 4 to 6 million pieces at 1e11, and packing them is one pass.
The backward scan tells each location's last use, so the forward scan drops it then and never hears of clean writes.

*Wrong guess:* that the scan's cost would be its unions. They take 2 ms an epoch. Handing over what the epoch's entries hold, 2 to 3.5 million pieces, takes 30 to 200 ms, and applying
the exits 25 to 60. Leaving out clean slots and a second copy changed nothing that we could measure. Handing over whole pages would be more bytes, and was not built.

**Sorting parents.** `compactor`'s unions have very long lists of parents. Putting them through a bitmap in place of a sort took `prune` from 12.1 s to 3.0. The rest of both map stages waits for
memory, and asking for names a few dozen records ahead saved about a fifth.

## The forward direction

| option | |
|---|---|
| every edge again, reversed | 516 MB at the event grain in the prototype, and a second kind of block to write and to read. Not built |
| **which blocks refer to each cell** | 367 MB for both grains. A hit costs a block's decoding, about 0.3 ms |
| the same, with four nodes to a cell | 368 MB, so no smaller. A running total's neighbours drew in 800 blocks to find 2 descendants |

A running total is a chain of hundreds of levels, each two round trips. So a search follows the index until it has spent what a scan would cost, and then scans.

| what is scanned | p90 of one input | MB read at p90 |
|---|---|---|
| all unions, 233 MB | 1.33 s | 106 |
| only those that a later epoch can reach, 73 MB | 0.66 s | 57 |
| **and single nodes as cells, and a scan without branches** | 0.30 s | 50 |

The slowest one in a hundred have up to two million descendants. A paged table in place of a hash table, and counting the index's own decoding as a cost, took those from 7.4 s to about 3.

Each part of a wide forward query repeats the search. One minute of sources took 126 s in 32 parts. A part now gives up once the search costs more than its own rows would, and goes backward: 40 s.

## The backward direction

One sweep in descending order gives each ancestor to the one wanted node that reaches it, so a running total's history becomes one sorted list. Only ancestors that two owners share get sets.
Sets are trees whose leaves are arrays of runs. The passes' `IdSet` has a leaf for each 64 positions, which for these sparse sets is an allocation for each run, so it was not used; we did not time it.
Unions of large sets are deferred, as in the passes. Where the shared ancestors outgrow memory, two passes with a bit for each edge keep only the live sets: `blowup`'s all-to-all took 70 MiB when given 256.

| all-to-all at the event grain | CPU |
|---|---|
| 66 parts; an event's end in 4 bytes, with shortcuts. The tables outgrew their share of 1 GiB | 384 s |
| an event's start in 2 bytes | 285 s |
| 34 parts, since each reads the history again | 249 s |
| look-ups prefetched | 172 s |
| **look-ups in order of position, and the sweep's state by node in place of lists of edges** | 139 to 156 s |

Prefetching hid a cliff. With 256 MiB, one STATS took 8.4 s, and with 64 MiB 19 s and 27,000 round trips. In order of position those are 1.0 s and 2.1 s.
Storing event numbers beside the positions would spare the look-ups, which are still about a seventh of the time, but make every run larger. It was not built.

zstd's shortest match at 7 and not 5 or 6 left the size as it was, and made reading perhaps 7% faster. A tiny hash table, for almost no matches, cost 5% in size and gained nothing.
