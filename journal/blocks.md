# Blocks: a narrow query with no summaries

## The problem

The hour allows a run of 3e12 instructions 1.2 ns of serial chain and 0.8 bytes of disk for each instruction. [Absorbing](absorbing.md) brings `learner` within that, but not every guest.
`walker` leaves 1.7 bytes under `index`, and its hops take 4.9 ns. A study measured 17 ns for `scatter`.

## The options

The study tried these, on four cores of a busy machine.

| idea | result |
|---|---|
| A relation from an epoch's entries to its exits | One epoch of `learner` has 7e6 unions, but about 7e10 pairs. |
| Sweeping the log with an 8-bit mask for each node | 1.3 ns a union forward and 3.6 backward, which is 4 to 14 times the chain of blocks |
| Parallel rounds from true partial frontiers | Backward over 252 epochs of `learner`, 89% of the work was left after ten rounds. |
| Rounds with one known ancestor for each exit | They converge in 3 to 5 rounds, but a long stencil stayed 17 to 53% serial. It is the best lead toward a shorter chain. |
| Blocks of 256 bits | 1.3 to 3 times the CPU, for no clear gain |
| **Blocks of 64 bits, streamed through a bitmap** | a bound that needs no guess, no saturation and no storage |

## What was built

`Logger::make_blocks` takes the place of sealing, and `contrail_passes::streaming` has the steps of a pass. It differs from the study's prototype in these ways.

- **Exits and outputs are blocks too.** 64 locations are one block, so one pair of loops does everything, a clean location costs no wire, and going backward 64 locations are passed over by one test.
- **Sources or sinks that reach the same locations share a strand.** The prototype kept a bitmap for each to the end. Now a strand is packed between intervals, strands with equal bytes are joined, and only each thread has a bitmap.
  So memory does not grow with the number of seeds, and packing costs nothing more, since the frontier has to travel anyway.
- **A node's bits are named in two bytes, and reads become wires in place.** The prototype took five bytes a node and a second array, and failed past 2^21 blocks.
- **The log is collected and absorbed as usual,** so a log can be sealed or made into blocks, and one budget serves both.
- **Rows and parts are those of the passes over summaries.**

Two changes were measured by themselves, as CPU time for each instruction on a busy machine:

| change | before | after |
|---|---|---|
| What all four lanes lead to is one wire, beside a lane wire for the rest. Under `index` that is an address. | `walker`: 0.67 wires and 11.5 bytes | 0.49 and 7.2 |
| The loops walk two slices side by side, and test no index to fetch ahead | `scatter`: 1.0 ns backward, 0.78 to 0.95 forward | 0.80; 0.48 to 0.52 |

A wrong guess: a first profile gave a quarter of `learner`'s time to `array::map`. That was a build with no link-time optimisation, which leaves it as a call.

## In the scheduler

Blocks take 1 to 7 bytes for an instruction, so a core makes a few hundred megabytes a second, and they must stay in memory. The question was how a frontier gets to them.

| option | |
|---|---|
| Blocks as files, made by one task and crossed by a visit, as summaries are | It fits the table as it is. But eight cores write over a gigabyte a second, which no worker's disk takes, and a query would still fail for lack of disk. Not built |
| Two tasks, and an executor that keeps the blocks in between | The pool would need a third kind of memory, beside reservations and idle executors. Not built |
| **One task that waits, suspended, for its frontier** | Its memory is an ordinary reservation, and the one order of tasks already gives that to an earlier interval. |

And how a pass survives its planner, which at full size is lost in most queries of half an hour.

| option | |
|---|---|
| Keep every frontier, and make lost findings again, as the table does | A new planner has no findings, and so repeats all the replay. On a small cluster that loses a node every 30 s it never ends. Not built |
| Bookmarks in the store | They need a seal, a sweeper of orphans, and a store that is not full. Not built |
| **Bookmarks on three workers in turn, each with all findings so far** | Workers report them as they do summaries. The copying is off the chain. |

The pass begins again when it changes its method. Converting the frontier was built and tested, and then deleted: the change comes within the first epochs, and the findings would have had to be carried over too.

**Wrong guesses,** all found by the simulation.

- *That summaries which do not fit should always give way.* With room for five sixths of them, one wave of replays had logged that much before the first was sealed. Blocks then began again, for 1.87 times the replay of a query with room to spare.
  They are now chosen only while two thirds of the span is still to log.
- *That a slow worker could be avoided for ten seconds, as one that fails is.* It came back, and held the chain up again: 277 s against 109 s, with one of eight workers 15 times slower. It is now left out for ten times as long as it kept the chain waiting.
- *That the one order of tasks rules out a deadlock.* After planners have changed, two workers can order two jobs of one level differently. The waiting sweeps of each job then held the memory that the first of the other needed, once in 1,500 storms.
  A sweep that has its frontier now goes before all that lack theirs.
- *That a bookmark should last while any orders name its query.* A request that was 13 s late revived a job that had ended, and its bookmarks outlasted everything else. Only a job whose client is heard keeps them now.

## Measurements

On a quiet machine of 32 cores, with each method forced, three runs each. [The benchmarks](earlier-documents/benchmarks-in-detail.md#dense-guests) have the targets. Backward queries on `routing` and `learner` had eight sinks, the others one, and forward ones two sources.
Seconds and core-seconds are medians. Hops are in CPU time, on all threads together. A sweep's chain is the time from its frontier's arrival until that leaves, without the handover.

| query, at 1e10 | summaries: s; core-s; MB; hops in ns | blocks: s; core-s; chain in ns; bytes for an instruction |
|---|---|---|
| `learner`, backward | 4.8; 109; 692; 0.44 | 4.2; 107; 0.08; 0.25 |
| `routing`, `index`, backward | 8.0; 177; 3,289; 0.50 | 5.6; 114; 0.32; 0.65 |
| the same, forward | 7.2; 172; 3,107; 0.72 | 7.4; 141; 0.55; 1.2 |
| `blowup`, forward | 12.6; 359; 4,485; 0.016 | 7.3; 162; 0.47; 3.6 |
| `classifier`, forward | 16.6; 279; 2,484; 2.2 | 17.3; 293; 1.5; 2.8 |
| `walker`, `index`, backward, at 5e9 | hops of 14 to 18 | 9.3; 196; 1.3; 7.7 |
| `scatter`, backward, at 5e9 | | 10.0; 183; 1.4; 7.0 |

Left to itself, `walker` sealed 4 to 8 GB, found its hops slow, and turned to blocks. That took 15 to 18 s in all, so the first wave of summaries cost about as much as the answer.

**The chain misses its targets,** and is about twice what one thread took by itself above. The causes have not been separated. These are the suspects:

- Every interval unpacks and packs the whole frontier, and here intervals are about 1e8 instructions. In a profile of `routing` under `index` on a busy machine, crossing took 1.5% of all CPU time. Packing was not singled out, but zstd's compressor alone took 0.3%.
  `classifier`'s frontier covers a heap of 256 MB, and its chain was 0.36 ns at 1e9, where the heap is smaller. Frames for groups of regions could be passed through unopened, or packed side by side.
- The chain shares memory bandwidth, and its strands share cores, with 31 tasks that make blocks.
- One strand has one thread. Sharing a sweep among cores by address, and rounds with one known ancestor, are not built.

The first was looked at on a busy machine, with `block_costs` on `classifier` at 5e9, going forward through intervals of 1e8. Packing and unpacking were a third to a half of the chain's samples.
A faster level of zstd hardly helps. In single runs, levels 1, -5 and -1000 gave chains of 0.30, 0.30 and 0.23 ns of CPU time, and frontiers of 792, 796 and 3,892 kB. Level 1 stays, since the frontier crosses the network.

Starting a sweep's threads and bitmaps before its frontier comes was not timed by itself.

**The choice's first constants were too hopeful.** They put a sweep at 0.3 ns for a byte of summary backward, and 0.6 forward. `routing` under `index` took 1.0 and 1.8, `blowup` 1.0, and `classifier` 6. Hops counted the CPU time of all their threads, which overstates their wait.
Both errors favoured blocks. The constants are now 1.0 and 2.2, the geometric mean. A hop counts the lesser of its CPU time and its wait, and blocks are charged for logging the whole span.

**Speculation no longer wins on 32 cores.** It halves the CPU time of the hops, but the wait is no shorter. It was not timed on more cores after absorbing, and [has been deleted](speculation.md).

| seconds, by summaries | with | without |
|---|---|---|
| `learner`, a window | 2.7 to 3.6 | 2.8 to 3.0 |
| `blowup`, a window | 7.9 to 8.3 | 7.5 to 8.0 |
| `classifier`, a window | 8.5 to 9.3 | 7.8 to 7.9 |
| `classifier`, forward | 15.4 to 16.7 | 11.2 to 12.7 |
