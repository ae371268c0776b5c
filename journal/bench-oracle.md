# Checking every answer of a benchmark that must fit in ten minutes

**Problem.** Each answer is checked against the sequential pass, which uses one core. On the routing server at 1e9
instructions, on a busy machine, one pass took:

| | `copy` | `data` | `index` |
|---|---|---|---|
| backward, from ten late outputs | 7.3 s | 13.0 s | stopped at 73% after 60 s, holding 758 MB |
| forward, from ten early inputs | 5.9 s | 6.4 s | 8.9 s, for an answer of 94 MB |
| all-to-all, by event | 7.1 s | 10.4 s | stopped at 26% after 60 s |

A later oracle finished `index` from all inputs in 43 s and 2.3 GB, which is still too much to multiply by ten. At 1e10
a pass takes one to four minutes, and a query that builds on the last answer cannot even be chosen until that pass ends.

**Options.**

1. *A pass for each query, in the order of its session.* Six passes one after another. Not built.
2. *Check against the engine on one machine.* Fast, but then a bug in the engine would agree with itself.
3. *Share passes.* All backward queries with one recording and policy are one pass with all their sinks, and all forward
   ones are one pass with all their sources. Chosen: 60 queries take 21 jobs, the longest being two passes. A test compares
   this with a pass for each query.

Wide queries have since come to [share passes too](checking-at-full-size.md).

**What it costs in realism.** Only a forward query builds on the answer before it; a backward one does not. `index` queries
have at most 256 sources and the grain `event`. The engine must still replay and summarise the whole run under `index`,
so cold work is measured, but its passes are spared the widest sets.

**Shares are dealt, not drawn.** With 60 independent draws, three seeds in ten would have no all-to-all query.

**Whether it fits is not yet shown.** With a load of 60 to 190 on 32 cores, making the recordings and the digests took
351 s and 383 s, for 33 and 37 minutes of CPU; with the digests kept, 61 s. The three minutes of arrivals come on top, and
then the wait for the last `index` queries, which was 224 s under a load of up to 250. No run has had the machine to itself.

**What went wrong.** The first run at 1e10 filled a disk that other programs were using: 1.6 GiB of recordings became
31 GB. In a second run the free space fell fastest while the cold `index` queries were running. A run now stops when the disk is low.
