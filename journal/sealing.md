# Making sealing cheap and summaries small

**Problem.** Native logging left sealing as a large part of a cold query, and summaries took 48 GB for 1e11 instructions.
Counting showed where it went. In a routing epoch of 6e8 instructions under `data`, 9.9 of 10.2 million vertices were
leaves, and each had two 4-byte list starts. A word of memory cost five vertices and four edges. Sealing also began with
a full collection, so the shadow was scanned three times and the log six.

All times are CPU in ns an instruction, on a shared 32-core virtual machine under a load of 30 to 170, so they are high
and vary by a third. Sizes are exact. Sealing is given for an epoch after a thread's first.

## The routing server

| step | `data`: seal | bytes an instruction | `index`: collect + seal | bytes |
|---|---|---|---|---|
| before, epochs of 6e8 | 2.4 | 0.34 | 7.4 + 19.3 | 2.5 |
| one sweep of the log, a vertex for a whole word, two bits for an empty list, no sorting, young unions only collected | 1.1 to 1.2 | 0.18 | 6.1 + 10.1 | 2.1 |
| prefetching | 0.9 | 0.18 | 3.5 + 8.9 | 2.1 |
| epochs of 1e9, native logging | 0.8 to 0.9 | 0.165 | 3.7 + 9.4 | 2.2 |
| shared shapes (below) | 0.8 to 0.9 | 0.155 | 3.4 + 9.5 | 2.2 |

Duktape went from 0.53 to 0.26 ns, and from 0.089 to 0.049 bytes. Of the 155 MB left in 1e9 instructions, ports take 64,
edges 53, events 13 and reach bits 10. The profile is now flat: no part of sealing is over a quarter of it.

**Wrong guess.** I took sealing to be bound by instructions, and made marking branch-free and the leaves' bitmap flat.
Neither changed the time. Annotated profiles put over half the samples of each loop on one load, and prefetching helped.

**Huge pages.** First touch took 1.9 s a GiB with them and 0.6 without: this host takes back free huge pages, and small
ones come from fragments that it cannot. So I removed them, and put them back when native logging showed their worth in
reuse. Logging and sealing the fourth epoch of 1e9 in a thread, twice each:

| huge pages for | log | seal |
|---|---|---|
| nothing | 3.95, 3.53 | 0.82, 0.81 |
| guest memory | 3.62, 3.63 | 0.84, 0.86 |
| all that is allocated | 3.35, 3.57 | 0.63, 0.75 |
| both | 2.91, 2.82 | 0.95, 0.64 |

A thread's first epoch about breaks even. Guest memory gets them only where it is dense (`machine/density.rs`).

**Keeping freed blocks of up to 4 MiB** in the allocator halved the calls of `mmap`, left CPU time as it was (44.9 and 44.5 s
for a cold query over 1e10 instructions) and raised the peak from 4.3 to 5.1 GB. Dropped.

**Not built.** Indexing children only when a forward pass needs them would save about a fifth of the size, but would move
that work into a warm query. Tying a leaf that has one user straight to it trades 13 bytes for a port of 16.

## Filtered summaries

With only the query's sources as leaves and its sinks as roots (commit `eec73f4`), on 1e10 instructions and 6 cores, for
a session of six narrow queries under `data`: four planted incidents, and two from the middle of the run. The answers' digests agree.

| | first query: CPU | of which sealing | summaries | each later query: wait | session: CPU | wait |
|---|---|---|---|---|---|---|
| filtered | 43.7 s | 6.7 s | 1,018 MB | 3.5 to 7.4 s | 212 s | 42.9 s |
| for all queries | 46.6 s | 9.9 s | 1,610 MB | 0.01 to 0.05 s | 48 s | 10.8 s |

Filtering saves little because an epoch cannot know which of its entries and exits matter, and those are most of a
summary. It loses at the second query, so it was removed.

## Blow-up

The `blowup` guest leaves 0.23 unions an instruction, nearly all live and each used twice, so none can be folded. Summaries
took 7 bytes an instruction: 120 GB for the run below.

- *Compressing spilled files* would still unpack all of that in every pass. Not built.
- *Merging equal sets* needs the sets, and helps only the short corridors. Not built.
- *Shared shapes.* A loop leaves the same edges again and again, further along. Edges are now relative to their group of 64
  vertices, and equal groups share one copy, which is read in place. That gives 1.05 bytes an instruction, and sealing
  takes no longer. A guest whose live graph is random gains nothing, and spills about 25 bytes a union.
- *No second collection of a log that the first hardly shrank:* collecting fell from 4.1 to 0.56 ns.
- *Reading ahead.* A pass asks for an epoch's next four summaries while it works on one. Writing is done by the replays, in
  parallel, and summaries under `index` leave memory before others.

A run of 1.7e10 instructions leaves about 3.9e9 live unions, or 31 GB at 8 bytes each. On 8 cores with `--memory 16GiB`:

| narrow query | engine: wait | CPU | peak | oracle: wait | CPU |
|---|---|---|---|---|---|
| backward, from the last reply | 54 s | 330 s | 11.1 GiB | 136 s | 126 s |
| forward, from four early readings | 86 s | 322 s | 11.0 GiB | 119 s | 109 s |

The answers are the oracle's. Each ran once, the engine under a load of 70 to 130 and at low priority, and the oracle under
about 50. Before reading ahead, in a quieter minute, the same queries waited 64 and 36 s (the second with a sixth of its
summaries warm), of which the chain was 9 and 10 s; so these runs do not show what reading ahead gains. Sealing is three
quarters of the CPU, at about 60 ns a union.

## A large heap

A guest with a table of 500 MB, which reads 200 random words of it for each message, ran 1.9e9 instructions on 2 cores with
a limit of 8 GiB. The peak was 2.7 GiB, and the answer was the oracle's, in 23 s of CPU against 75. The shadow filled
its budget several times, and each time the epoch began a new summary.

## What came next

[sealing-in-buckets.md](sealing-in-buckets.md) replaced the bitmap of leaves, which was outside the budget, and the form of the edges.
