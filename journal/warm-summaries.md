# Warm queries whose summaries pass their share of memory

**Problem.** Summaries had a fixed 30% of memory. Past that, a follow-up at 1e11 took 2.6 s at the median, against 0.09 s where they
fitted. Each was read when the pass came to it, so the reads of all nodes added up, and a pass is the worst case for evicting the
least recently used. Meanwhile the replays' 45% stood idle.

## Options

| | why, or why not |
|---|---|
| Map the files | Not built. The kernel would read pages back unchecked, and a bad sector would kill the process. |
| Keep only the ports in memory | Not built. It helps only hops that touch nothing. |
| A larger share while nothing replays | Not built. The next cold query would wait for gigabytes to be written. |
| **Keep copies of what the disk already has** | They can be let go at once. The 30% now bounds only what is nowhere else. |
| **Read by turn** | The worker knows the order of every pass, and tells the shelf at each tick. All nodes read at once, and what is due last leaves first. |

Copies fill the process to 78% of its limit, if it has 1 GiB a core. Reading ahead may displace a quarter of them, so a pass that is
longer than memory still finds the rest. Every read is checked against its hash, as before.

## Measured

Routing at 1e11 under `data`, on four engines of 4 cores and 4.7 GiB, where the fullest node's summaries are 73% of its memory. Nine
narrow follow-ups after one cold query, with equal digests. The machine's load was about 100 to 160, and the disk's pages were cached.

| | median | worst | in memory, of 3.4 GiB | peak |
|---|---|---|---|---|
| a fixed share (`26ba97d`) | 2.1 s | 4.2 s | 1.4 GiB at most | 4.0 GiB |
| copies, and reading by turn; side by side with the first | 0.65 s | 1.5 s | 1.5 to 2.4 GiB | 3.8 GiB |
| **and the allocator's leftovers returned** (`5c23e3a`) | **0.03 s** | **0.44 s** | all | 3.7 GiB |

The second row also has the changes to hops that came between. With 4.0 GiB of `index` summaries in one engine of 4.7 GiB, so that they
cannot all stay, a narrow follow-up took 0.6 to 0.95 s before the last step.

## Wrong guesses

- I took it that freed memory leaves the process once large blocks are mapped one by one. But 0.5 GiB of a node's 4.7 was free
  blocks in the threads' arenas, and the shelf took that for memory in use. It is now returned, at most once a second, when a query
  wants a summary that has no room and nothing replays. The memory kept for the next replay goes too, so that replay touches it afresh.
- Reading began with the first turn that was given, and displaced summaries whose turns were about to be. A test caught it.
- The first ceiling was 68%, to leave [suspended replays](turns-and-suspension.md) their slack. Copies need not count against that.

## What remains

A summary is still read whole, however little a hop touches. `summary_cache` counts the summaries in memory too, so a node forgets
what passes it even if memory could hold that.
