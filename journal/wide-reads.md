# Wide queries on a linked graph

**Problem.** A wide query is cut into parts by its sinks, and each part went backward through the history of its running totals, once for every batch of rows.
On the routing server at 1e11 instructions, one window cost 3.6 CPU seconds in one part, 9.4 in 34 and 77 in 802. All-to-all took 203 CPU seconds, against a floor of about 12.
At full size it had stalled with idle cores. Given a thirtieth of its memory, one part made 168,000 round trips where it had made 26, since it looked events up out of order and fetched their tables again and again.

## The options

The gains are those of prototypes at 1e11, in CPU time on a shared machine.

| option | what it gained by itself | |
|---|---|---|
| cap the parts by the history that they repeat | a window 8 times less | kept |
| two phases: the lasting unions first, and then each segment's rows | all-to-all 3.7 times less, a window 2.8 times | kept, within each part |
| the first phase shared by all parts | it needs a file that executors map, of about 18 GB at full size, and a serial join of about 30 s | not built |
| binary output, or only counts | under 10% of all-to-all's CPU | but see [sets](answers-as-sets.md), which save the bytes |
| two phases for one channel's inputs | nothing forward, and 5 times worse backward | such a query goes forward |

**Decision.** A part first marks what its rows reach, and packs that in memory without all that holds no source (`read/scan`). Each block of nodes has a *cover*, so a window leaves most blocks unread.
The method for dense graphs looks its inputs up in batches. Each part still crosses the history once, and the plan makes only so many parts that this is at most eight times their own work.

## What was built, against `363c7e0`

All-to-all at the event grain, by `graph_costs` at 1e10 under `data`, planned for 32 cores. These are CPU times on a busy machine, and counts of bytes.

| guest | CPU, s | read, MB | written, MB |
|---|---|---|---|
| `routing` | 22.5 → 10.5 | 347 → 565 | 359 → 40 |
| `chains` | 12.8 → 2.1 | 78 → 32 | 25 → 2.3 |
| `compactor` | 7.0 → 5.4 | 108 → 108 | 89 → 8.3 |
| `sqlite` | 0.35 → 0.29 | 12 → 12 | 6.2 → 1.1 |
| `mixer` | 0.84 → 0.78 | 18 → 17 | 21 → 3.7 |
| `skew` | 0.20 → 0.26 | 5.4 → 5.1 | 1.1 → 0.3 |
| `duktape` | 0.55 → 0.99 | 16 → 22 | 2.4 → 0.6 |

The aim was a third of the CPU on `routing`, and it is about a half. That graph's segments have 135 MB, so its 34 parts together read them four times over. Sharing the first phase is what is left to gain.

## Lists in blocks of their own

A window at 1e10 read 33 MB as one part, and 410 MB as 34, where the plan expected each part to repeat about 2 MB. Most of the rest was lists. Lasting unions have few, but those lay scattered among the
long lists of reports, so each part fetched nearly all blocks of lists. Now the two kinds have their own numbers and blocks. The format and the readers are the same.

| `routing` at 1e10, 34 parts | read, MB | CPU, s |
|---|---|---|
| a window | 410 → 149 | 1.5 → 1.5 |
| all-to-all | 584 → 301 | 9.1 → 9.6 |

I had expected the CPU to fall too. But those blocks were only fetched ahead, and few were decoded.

Reading the tables and events at both ends of a part together took a window from 15 round trips to 11. Checking a block in one pass less gained about 2%, which is within the noise.

What is left of the window is decoding: runs 26%, checks 15% and zstd 14%. Each part decodes 3.2 MB of history for 0.3 MB of rows. Two more things were tried:

| | parts | CPU, s | the longest part, s |
|---|---|---|---|
| as planned | 34 | 1.5 | 0.07 |
| history of at most twice a part's own work, not eight times | 28 | 1.4 | 0.07 |
| forward, along the index | 1 | 0.76 | 0.76 |
| the same | 34 | 6.1 | 0.25 |

So only sharing the first phase can gain much, and that is still not built.

## Fewer parts, a sieve and a join

At full size a window cost 450 core-seconds against a floor of 14, and all-to-all never ended. Its parts each decoded the same history, and its table from positions to events did not fit, so each batch decoded that again.

These are CPU seconds of the reader alone, for `routing` at 1e11 in a plan for 32 cores, on a machine that other work kept full. Repeats differ by a tenth. Every SHA-256 that was compared matched that of `87d7841e`.

| change | query | before | after | |
|---|---|--:|--:|---|
| sift runs while they are decoded (`records/sieve.rs`) | a window in one part | 3.5 | 2.8 | 294 MB read fell to 187, since rows are read once |
| the same | the window in 27 parts | 7.8 | 7.0 | most of that is history, whose references to other unions all pass the sieve |
| a part's history may cost three times its own work, not eight, and counts all lasting unions | the window | 7.0 | 3.8 | 27 parts became 9, and 694 MB 293. The longest part grew from 0.8 s to 1.0 |
| join with the events (`read/join.rs`) | one late part of 256 of all-to-all, in 37 MiB | 12.3 | 2.6 | 742 round trips became 201 |
| overlap the waits of 128 look-ups of events | four parts of all-to-all, in 1 GiB | 20.5 | 18.4 | |

With 4, 8, 12 and 16 equal parts the window took 3.4, 3.9, 5.0 and 5.5 s, and its longest part 1.3, 1.0, 0.85 and 0.8 s. One report among its sinks sets that floor.

**All-to-all with enough memory gains little, and its aim of 0.6 is missed.** In 8 parts it took 115 s against 132 in 34, while its longest part grew from 8 s to 21. So history is only a sixth of it, and it keeps most of its parts.
The rest is spread thinly: finding events 19%, walking and unpacking the history 20%, and decoding and checking 14%. Each of those waits for memory at random places.

*Wrong guesses.* `number_at` had 29% of the samples, so we expected prefetching to gain a quarter. It gained a tenth, and the samples moved to the prefetches. Huge pages for the whole heap gained nothing.

## Bridges

A part still read every lasting union between its first source and its rows, though most outlast only a few segments. A link now flattens them again for each group of segments, and keeps those that a later segment can name (`link/bridge.rs`).

These are CPU seconds of the reader on one graph of `routing` at 1e11, with its bridges ignored and used, in the same minute. The SHA-256 is the same in each pair. Windows are in minutes of a run of 360.

| query | without | with | MB read | the longest part, s |
|---|--:|--:|---|---|
| inputs 120 to 125, outputs 180 to 240, in 9 parts | 5.1 | 4.6 | 480 → 419 | 0.65 → 0.64 |
| the same as planned: 10 parts, then 15 | 5.2 | 5.7 | 506 → 571 | 0.66 → 0.49 |
| inputs 10 to 15, outputs 300 to 360, in 9 parts | 10.9 | 6.3 | 938 → 501 | 1.26 → 0.75 |
| the same as planned: 5 parts, then 11 | 6.9 | 7.2 | 607 → 575 | 1.70 → 0.82 |
| part 251 of 256 of all-to-all | 2.8 | 2.2 | 142 → 97 | |

So the plan spends the gain on more parts and a shorter wait. The first window crosses few segments and gains little, since a group helps only if it lies wholly between the sources and the rows.

The six bridges take 54 MB, which is 2% of the graph, and about 20 of the link's 1,400 CPU seconds. Each is made in a task that writes a bucket, which then takes 3 to 5 s instead of 0.7. That is the link's last wave, so it can end that much later. We have not timed that on idle cores.

This graph was made by the linker with shorter epochs, and has 171 MB of lasting unions where the graph of the section above had 132. That is the likely reason why the first window costs 5.2 s here without bridges, and 3.8 to 4.2 s there.
