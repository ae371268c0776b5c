# A shorter chain

## The problem

[At full size](where-the-time-goes.md), a lone report spent its last 25 s on one core of 800. A fit gave 8 ms for each 1e9 instructions, and 16 ms for each visit. We took that for the cost of a frontier of 2.4 million runs.

## Where the time went

**Wrong guess: most of it was hashing.** The trace shows that the frontier is small once the pass has crossed a tenth of the run. After that, visits to 28 summaries took anything from 45 to 395 ms, on one thread.
We looked at the counters of four workers. The three slow ones read 4 to 32 MB from their disks during their visits, and the quick one read nothing.

So the kernel had dropped about 1% of the summaries' pages, though memory was plentiful. An executor hashed all of a summary that lacked one page. That caused major faults, and so it hashed the summary again when it had done with it.

The first tenth is as we had thought. These are typical hops of a report of `routing` at 1e11, on one thread:

| a summary of 5e8 instructions | what there is | before | its least cost, by estimate |
|---|---|--:|--:|
| taking the overwritten runs out of the frontier | 310,000 written stretches against 2.4 million runs, of which 5,000 to 40,000 are hit | 20 ms | 2 ms, to read 8 MB and find the hits |
| the sweep | 2,000 to 13,000 seeds | 3 to 9 ms | 1 to 3 ms, at two misses for each seed |
| packing the arrivals, and adding what the sweep made | | 1.5 ms | |

Nearly each of the frontier's 5,000 shards lost a run or two at every hop, and was then copied whole.

## What was changed

| change | gain |
|---|---|
| A summary's file ends with a checksum for every 64 KiB. Only the pieces that lack a page are checked, and they are read and not mapped | With 2 MB of each file dropped by hand, a report's visits to 46 summaries of 39 MB took 1.14 s of CPU against 1.36, in one run side by side. That is 5 ms for each. Not measured at full size |
| An overwritten run becomes a hole where it lies, and is found by a guess from its place | Taking runs out fell from 20 ms to between 5 and 9 |
| A backward sweep searches for the port of each vertex that it has reached. It used to decode all ports of the block | About 5% of the samples of a pass |
| A visit hands over first, and writes its results afterwards. Each takes a file, and a round trip to the front | not timed |
| A visit maps and unmaps eight summaries side by side | not timed. The two take 0.2 to 0.4 ms for 80 MB on a disk, and 2 to 4 ms on tmpfs |
| Common labels that do not include each other are swept in one turn of the helpers | 10 parts for 36, and the estimate of the serial time on 8 threads fell from 1.9 s to 1.5 |
| The caller does not wait for a helper that has not begun, and work is shared from a quarter of the former size | not shown: see below |

With the second and the third, `stage_costs` crossed that report's 195 summaries in **2.3 s on one thread, against 4.5 s.** About 0.6 s of each is the one sweep from the report's own sums. The answers had the same hash.

On 20 workers of 4 cores, with all but the first and the sixth, a report at 3e11 passed in 5.1 s and 41 visits. Its frontier stays wide for most of so short a run. A visit to 1.5e10 instructions took 130 to 260 ms there, and 1.5 times that in CPU time.
At full size, visits with a wide frontier had taken 12 to 30 ms for each 1e9 instructions, against these 9 to 17. The two do not compare closely. **So the aim of a chain several times shorter is not shown.**

## What did not show

**Threads gained nothing on our own machine.** On eight pinned cores of a machine with a load of 140, the wait was 2.4 s, where the old code took 4.7 s. The CPU times say that idle cores would need 1.5 s, against 3.0.
These virtual machines' kernels are told to pack tasks onto few cores, which may be why. It was not measured on a quiet machine.

| option | result |
|---|---|
| Prefetching the next shard's bitmap | About 5% of that step, which was within the noise. Dropped |
| `cachestat` in place of `mincore` | 0.02 ms for 0.06 on a disk, and one more call that the sandbox must allow. Not built |
| Letting a worker compose its stretch while it waits | The hop's cost was not in the sweep, which is all that composing saves. Not built |
| Trusting a page until it causes a major fault | One such fault still hashes the whole file. Not built |

## What is left

- A major fault from any cause still puts all open summaries in doubt, and there are now up to eight.
- The `--cache` of one machine has cryptographic digests, for which the checksums do not stand in.
- The report's own sweep takes 0.6 s on one thread. Over half of it is two loads from the marks, for the 900,000 parents of each sum.
- A handover of the whole frontier takes 27 ms to pack and 21 ms to unpack, in CPU time. Only the first few workers see a frontier of that size.
- The chain of [blocks](blocks.md) on `scatter` and `walker` was not touched. It reads 7 bytes for each instruction on one core, so 0.6 ns needs a strand that is shared among cores.
