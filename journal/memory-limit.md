# Making `--memory` true

**Problem.** The engine kept its own accounts within budget, yet the process passed `--memory` and queries failed that
should have fitted. Emptying the caches did not lower resident memory. The cause was glibc: it raises its threshold for
mapping a block as large ones are freed, and then keeps the freed memory in the arena of the thread that had it.

**Options.** Backward queries over 1e9 instructions on 4 cores, on a busy shared machine; outcome and peak in MiB.

| query and limit | as it was | one arena | threshold fixed at 128 KiB |
|---|---|---|---|
| `routing`, `data`, 256 | failed at 263 and at 328 | answered in 159 | answered in 152 |
| `routing`, `index`, 256 | failed at 289 and at 443 | answered in 208 | answered in 197 |
| `blowup`, `index`, 1024 | failed at 965 and at 1,115 | answered in 780 | answered in 604 |

**Choice.** The fixed threshold, because one arena would put every core behind one lock. We expected the page faults to
cost much. With ample memory on 16 cores they rose by 15 to 17%, CPU time did not rise (15.1 to 14.4 s for `data`, 35.6
to 34.1 s for `index`), and the peak fell by 16 to 27%. Under a tight limit they do cost: `blowup` spent a third of its
CPU time in the kernel.

**The threshold did cost, once replay was fast.** With native code, one process on 32 cores left half of them idle, and
four nodes of 8 cores beat it by 6.5 s to 4.1. `perf record -e cs` showed threads asleep on the kernel's lock of the memory
map, in `mmap`, `munmap`, `mremap` and page faults. Cold narrow query, routing at 1e10, on a quiet 32-core machine, after
huge pages had come in; two runs each, and four of the first:

| allocator | seconds | peak, GB |
|---|---|---|
| glibc, threshold fixed at 128 KiB | 4.87 (the very first run), 3.73, 3.72, 3.57 | 8.8 |
| the same, with `glibc.malloc.hugetlb=1` | 3.84, 3.57 | 9.1 |
| glibc as it comes | 2.86, 3.14 | 10.9 |
| **glibc, mapping from 32 MiB and growing by 64 MiB** | **2.78, 2.60** | 12.4 |
| jemalloc | 2.83, 2.66 | 10.5 |
| jemalloc, returning memory at once | 3.17, 3.22 | 8.9 |
| jemalloc with huge pages | 3.11, 2.53 | 12.2 |
| mimalloc | 3.37, 3.25 | 15.9 |

No other allocator was clearly faster, and glibc's settings can change while it runs. So the engine keeps freed memory while
it has 1 GiB a core and uses under half of its limit. Past that it returns what it kept, and goes back to the fixed threshold.

**Huge events.** An event cannot be cut, and only inputs were checked against the budget, at 4 bytes a byte. Echoing one
message of 64 MiB really took 1,743 MiB, and one `send` of nearly all memory passed 8,700 MiB under a limit of 256. Now
either kind of event is charged 24 bytes a byte. A replay that cannot afford one starts again with other cores' shares,
and the query fails only if all of them together are too little.

**Unions that no node weighed.** A word under an address or a key is one node, and four unions each time that it is spelt out.
A guest that looked words up in a table and sent them twelve times peaked at 1,648 MiB under a limit of 1,000 (`index`, one
core); copying 40 MB peaked at 827. Sent runs and a sample of the changed words are now weighed too: 681 and 652. `routing` under
`data` took the same time and memory. Remembering each node's lanes would have mended only the repeats.

**Copies that nobody asked about.** A harvest labelled every reached byte of every output, and only then asked the selector. The
sources of one copy of a 1 MiB page, which was sent hundreds of times, took 992 MiB under a limit of 400. Ports are now sifted first.

**Where the limit could still be passed.** The passes looked at memory only between steps of their work. All-to-all on events of several
megabytes was refused at 797 MiB under a limit of 700. With the interpreter, a guest of masks and shifts peaked at 226 under 200.
The last section mends most of this.

**What remains.** Findings are not spilled, so all-to-all on that `routing` run ends with an error under 512 MiB, at a peak
of 493. `blowup` under 64 MiB kept to the limit but had not finished after 100 s.

**Who waits for the disk.** Whoever brought a summary to a full shelf wrote others out, so a narrow query could wait for summaries
under `index`. Now a thread of the shelf's own does that for `data` and `copy`, while the shelf is within 15% over its share.
Copies of what it has written may [stay in idle memory](warm-summaries.md).

## A ceiling for everything

Six guests took ten messages of 4 MiB each, and echoed them, permuted them, summed them in stretches, stored them reversed, masked and shifted
them, or mixed them into one buffer. Five queries on each ran on 3 cores with a limit of 700 MiB, and 10 of the 30 passed it, by up to 175 MiB.
Page faults, recorded with `perf` and matched against the times at which the process was above 94%, then showed who took the memory.

| who | what was done |
|---|---|
| seeding, selecting and turning a harvest inside out | each such loop looks every 16,384 items (`passes/lookout.rs`), and a harvest's table of lists is bounded |
| a look that was up to 10 ms old | it is renewed as soon as the running tasks could have reached the limit |
| replays, which never looked | a graph ends while there is room to seal it, and waits for room before the next (`engine/ceiling.rs`) |
| sealing, which cannot stop | it reserves its room first; if that is short, graphs take turns and the steps wait |
| reading ahead, which brought back at once what had been shed: up to 23 GB in one run | above 82%, summaries give up their share |
| the text of a very long row (by argument) | room is made for it, or the query fails |

A step that finds the memory full now waits up to 5 s for the replays to free theirs, and only then fails.

After that, none of the 30 passed 700 MiB, and the highest was 700. One that used to be refused was answered.
Four had not ended after 40 s on a machine under a load of over 100.
With the usual 4 GiB a core, all digests were as before.

**Wrong guesses.** I began by moving the marks from 85 and 93% to 80 and 90%. That hid most of the cases, but would have emptied the caches
of a node in ordinary use, so they went back. And I blamed the passes for what remained, until the page faults named reading ahead.

**Where the limit can still be passed.**

- *What sealing will take is an estimate,* and an event cannot be cut. Under limits of 400 to 450 MiB, the guest that permutes 4 MiB by bytes
  passed them in 2 runs of 9, by 3 and 23 MiB. Three guesses at the estimate were tried; the first missed by up to 46 MiB.
- *By argument, and not seen:* nothing looks while a frontier is copied, packed or unpacked, while one summary is read from the disk,
  or while a coordinator joins a row, which may have 1 GiB of runs.

**The sets of a sweep or a frontier still do not spill.** A query whose sets outgrow the memory ends with an error. It does not take longer and succeed.
