# Findings that do not fit

**Problem.** An epoch's findings were trees of sets, held whole until they had been gathered. All-to-all at byte grain on the
routing server (2e9 instructions, 83 million runs) ended with an error under a limit of 800 MB.

**How large an answer gets.** All-to-all at event grain has 8.2 million runs at 2e9 instructions and 41.2 million at 1e10, where its
text is about 260 MB. At 1e11 a quarter of the rows had already taken about 700 MB. So it grows at least with the run, and at 3e12 it
would be 80 GB or more. That is an extrapolation, but it means that the right end for that query is the error at 10 GB. What
matters is to get there without filling the nodes.

**Choice.** Harvest again, in place of spilling. Findings are a pure function of the epoch, so they can be made from any cursor.

- A harvest writes its rows straight into chunks of two or three bytes a run, and stops at its share of 3% of the node's memory.
  When the coordinator asks for a page beyond those, the epoch is harvested again from there.
- Going backward, sources are sorted out to their sinks in rounds, so the whole answer is never spelt out at once.
- A wide pass stays at most 128 epochs ahead of its reader, because its sets grow as it goes.
- Frontiers kept in case a neighbour is lost may take 1%. Beyond that they are dropped, and a loss then repeats the pass.

Spilling was not built. It would have needed a disk in `pipeline`, which has no I/O, and would fail when the disk is full.

| that query, 2 cores | limit | harvests | their CPU | peak | outcome |
|---|---|---|---|---|---|
| before | 50 GB | 7 | 8.6 s | 2,415 MiB | answered |
| before | 800 MB | 11 | 9.3 s | 747 MiB | error |
| after | 800 MB | 61 | 14.6 s | 672 MiB | the same digest |

**Two things came with it.** Sinks with the same sources, such as the digits of a number, are sent as one *passage* and printed once:
all of a REPORT query's messages among four nodes, frontiers included, take 2.3 MB for 87 MB of text. And since a stream can start
anywhere, lost epochs can be cut anew after rows have gone out.

**A bug in that.** Cutting drained epochs anew moved the window back to them, and no page came to move it on. The simulation found
the hang at seed 2049, after the first 1,500 had passed.

**Still unbounded.** The sets of one sweep and of one frontier are not spilled. If those do not fit, the query ends with an error.
