# Smaller checkpoints, and what a restore reads

## The problem

[At full size the cold burst waited for the store](reads-in-a-burst.md). A scout stood in one line with all replays, and a chain of `routing` cost 141 MB with its events. Checkpoints were also 55 of a recording's 98 GB,
and we wanted it a third smaller with first questions no more than a tenth slower. Those two aims pull apart, since rarer keys mean longer chains.

All figures are for `routing` with seed 5 at 1e11 instructions and a checkpoint every 1e9, unless they say otherwise. Late in that run its memory is 215 MB, about as at full size.
Sizes are exact. Times are CPU times on a machine with a load of 100 to 300, taken side by side, so only their ratios mean much.

## The result

| | format 4 | format 5 |
|---|--:|--:|
| a key: stored; unpacked | 89 MB; 208 MB | 70 MB; 180 MB |
| a delta: stored; unpacked | 5.5 MB; 25 MB | 3.4 MB; 8.7 MB |
| checkpoints in a chain | 7 | 15 or 16 |
| stored for each checkpoint, in the last third of the run | 17.4 MB | 7.7 MB |
| what a restore reads of its chain there: mean; most | 106 MB; 124 MB | 94 MB; 122 MB |
| a restore's CPU time, into reused memory | 0.51 s | 0.50 s |
| all checkpoints; the whole recording | 1,711 MB; 3,145 MB | 848 MB; 2,239 MB |
| at 3e12, **by extrapolation** | 98 GB, measured | 64 GB |
| a series dealt in 100 stretches, **by arithmetic** | 68 GB, by a fit | 52 GB |

The extrapolation takes the last third's sizes, with a checkpoint every 2^30. The run at 1e11 gains only 29%, because its memory is small at first.

### First questions

One program asked about the same 14 random outputs in both formats, alternately, with `contrail query --jobs 2` on folders in memory. The answers were equal. The machine's load was over 100, so the waits are rough, and no quiet machine has repeated this.

| format 5 / format 4 | sum of the waits | median wait | CPU time | bytes read |
|---|--:|--:|--:|--:|
| with the first, scalar reader | 1.04 | 1.03 | 1.08 | 0.90 |
| with today's | 1.04 | 1.12 | 1.05 | 0.90 |

Single questions took from 0.87 to 1.27 times as long. So the sum is within the tenth that we allowed, and one median is not. A store would favour format 5, for its fewer bytes.

## The roofline

A first restore on a worker must read one image of the memory, which is 70 MB at best by the encodings below, and write 215 MB, which takes about 40 ms. So a restore is at 1.3 times the least bytes, and far from the least time.
Its 0.5 s are about 210 ms of zstd, 90 of merging words, 90 of reading files and faulting in buffers, 40 of hashing, and 10 of clearing. Unpacking runs on other threads, so idle cores hide it.

A worker that replays a hundredth of the full run needs one image, the differences between its eight starts (70 MB), and 210 MB of events: 350 MB. It now reads about 520. Keys are most of the gap, since a stretch
that begins anywhere touches 2.9 chains. One that began at a key would read 430.

## How far apart two states are

This is the stored size of the changed words, with zstd's level 1 and no columns.

| checkpoints apart | 1 | 2 | 4 | 8 | 16 | 32 | 61 | from nothing |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| MB | 4.3 | 7.1 | 11 | 17 | 25 | 36 | 47 | 91 |
| pages that differ, of 52,951 | 48,005 | 51,024 | 51,697 | 51,740 | 51,740 | 51,740 | 51,740 | |

That row of pages ruled out three ideas before any was built. **Pages that keys share** are 2% of them. **Fetching only the pages that a scout touches** gains nothing, since 1e9 instructions write 91% of them.
And **a shared image that is mapped copy-on-write** would be copied page by page, and lose its huge pages.

## The encodings

Each is for the key and the delta at 1e11, in MB, at level 1.

| | key | delta | |
|---|--:|--:|---|
| format 4: whole lines, and their XOR | 91.3 | 5.3 | |
| only the changed words, as XOR | 90.8 | 4.8 | |
| the same as differences | 90.8 | 4.9 | |
| the same as new values | 90.8 | 4.3 | an XOR of two texts is noise |
| new values, with a column for each byte | 108.6 | 4.6 | it tears text apart |
| text apart from all else | 82.2 | | |
| six kinds, among them pointers that are near their own address | 72.6 | 3.6 | four bits a word; its tags took 46 ms to unpack, in place of 26 |
| eight kinds | 70.9 | 3.4 | |
| three kinds, as a codec for whole chunks, which knows no pages | 77.2 | 4.0 | it unpacks to lines first, which are then copied |
| **three kinds, in the stream** | 75.8 | 3.6 | |

We took three kinds: small numbers, pointers and all else. More would gain 4 to 6% on this guest, and they are what is most fitted to it. The codec for chunks would have left the format of the stream alone, but we estimated its restore at a fifth slower than format 4's.

The columns do not suit every guest. They make a key of `sqlite` 6% larger, whose pages are unaligned records. Its checkpoints still shrink, through their deltas. These guests had no part in the design, but for `sqlite` and `mixer`
and a look at one checkpoint each of `duktape`, `learner` and `classifier`:

| all checkpoints, at level 1 | `sqlite` | `mixer` | `duktape` | `learner` | `classifier` | `walker` | `compactor` | `skew` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| format 5 / format 4 | 0.81 | 0.67 | 0.73 | 0.77 | 0.79 | 0.67 | 0.88 | 0.74 |

Those were recorded again with a checkpoint every 1e8 instructions, which gives up to an eighth fewer checkpoints than format 4 had. So the ratios flatter by about as much.

### Chains, and a tree in their place

The rule is unchanged: deltas may take 75% of their key's unpacked size. They are now so much smaller unpacked that it gives 14 or 15 of them. We also worked out trees, from the sizes above with eight kinds:

| | stored for each checkpoint | a restore reads |
|---|--:|--:|
| a key every 16 | 7.7 MB | 97 MB |
| a key every 32 | 5.5 MB | 125 MB |
| a key every 32, and a delta from the key every 8 | 7.0 MB | 98 MB |
| a key every 32, and a chain of deltas that span 4 | 6.7 MB | 107 MB |
| a key every 64, and a delta from the key every 8 | 7.0 MB | 107 MB |

A tree saves a tenth of the checkpoints, or 3% of a recording, and no time. It would need a second snapshot in the recorder, and new rules for retention and mending. We did not build it.

### zstd's level

| smaller than at level 1 | inputs | outputs | index | maps | checkpoints |
|---|--:|--:|--:|--:|--:|
| level 2, which takes 18% longer | 4.0% | 2.8% | 2.7% | -2.9% | 1.4% |
| level 3, which takes 70 to 90% longer | 4.9% | 7.2% | 4.6% | 0% | 4.5% |

Checkpoints have level 3, since the recorder now has 21 MB of them to compress for each where it had 56. Events have level 2, so that a recorder keeps up with a guest that only sends and receives. Maps and tails keep level 1. Together that is 3.6% of a recording.

## Putting words back

| for each restore | ms |
|---|--:|
| the first version, which copied all three kinds through windows, and had no branch for a key | 147 |
| text read in place, and a loop over each kind's bits: today's portable form | 127 |
| AVX-512, expanding straight from memory | 82, and 15 to ask for a delta's lines ahead |
| **AVX-512, loading and then expanding** | 73, and the same 15 |

## Whose reads go first

A node's fetches wait in `FetchQueue`. Each has the rank of the most urgent reader of its chunk, so a scout promotes a chunk that a replay has queued. Scouts and lookups come before replays, then jobs go by their levels, and then tasks by their age.
So a worker's first replay has its chain, and computes, while the later ones still read. A fetch that outranks all that are under way does not wait for their places, and one place in eight goes to the oldest fetch.

The tests count: a scout's chunks need only the bytes of the 12 fetches that were under way, where they waited for all that were queued. **We did not time this by itself.**

## On 20 real workers

This is one burst with faults at `621fbb3b`, on workers of 4 cores with Ceph on six hosts, and `routing` at 3e11. That build had the queue and format 5, but neither AVX-512 nor the higher levels. It also had changes to the scheduler.
The store was far less loaded than at full size, so the two do not compare. The counts are from the traces, which now have each task's bytes.

| | tasks | GB from the store | GB with the cache's | blocked, s | CPU, s |
|---|--:|--:|--:|--:|--:|
| scouts that ended | 112 | 3.2 | 5.7 | 28 | 115 |
| scouts that were withdrawn | 78 | 4.2 | 12.9 | 100 | 109 |
| replays that ended | 1,027 | 27.6 | 90.3 | 300 | 4,830 |
| replays that were withdrawn | 235 | 2.8 | 6.9 | 19 | 167 |

Three series of `routing` fetched 10.0, 9.4 and 7.2 GB, since each policy gives a worker another stretch of the run. They were cut into 200 to 280 replays each for 80 cores, so restores were about a tenth of their CPU time.
Only one replay in twenty began at or just after the end of an earlier one on its worker, so an executor that went on without a restore would gain little.

## Fresh pages

In a profile of one sparse question on one machine, a third of all CPU time went on page faults: 14% for the guests' memory, 18% for buffers, and only 7% for zstd's main loop. Two causes were cheap to remove.
The front copied every chunk into a new frame, which was 4.5%. And a replay dropped the guest's pages whenever its reservation differed from the last one's. The gain of the second was not measured.

## What was left

- **Not clearing the pages that a key overwrites** would gain 2%.
- **Asking for 6 chunks at first, and 32 only if the store is slow,** would spare about 9,000 page faults when the chunks are cached, or 5%.
- **Sharing one unpacked key among a worker's executors** would save 0.25 s for each of about five replays in eight, which last 16 s. That is 1%, for 200 MB a key and a new way between sandboxes.
- **Fetching a replay's second chunks of events only after its restore** would take 6 MB from the start, and add a stall as often.
- **`generate`** spends three quarters of its guest's thread in the guest's own code, and the traffic depends on the count of instructions. We found nothing cheap there.

## Wrong guesses

- We expected keys of one run to repeat their pages. They repeat half of their words, and almost none of their pages.
- We expected a tree of deltas to beat a chain by far. Differences grow almost as the square root of their span, which is too fast for that.
- We expected the smaller format to make restores quicker. It pays for chains that are twice as long, and no more.
