# Who reads the store in a cold burst

## The problem

In [the cold burst on 100 workers](where-the-time-goes.md), the workers were half idle while the store sent all that it could, 5 to 6 GB/s. It sent 717 GB to `87d7841e` ("old") and 920 GB to `8a0e7c9e` ("new"),
for recordings of 98, 4 and 2 GB. A lone cold report read 165 GB. This entry changes no code. It rests on one run of each, in which a worker was harmed every 30 s.

The traces give each task's worker, span and times, and the samples give each machine's bytes. **Nothing counts the bytes of a task,** and the nodes' counters of fetches were not saved. So what is said of bytes by kind is inferred.

## What one restore reads

A restore reads a key and the deltas after it, which we call a chain. `routing` has 466 chains. In the lone report, **a chain that was new to its worker cost 141 MB,** with the events and the manifest.
That was measured twice: the first scout's machine received 141 MB, and a fit of the 100 workers' bytes gives 142 MB a chain (r = 0.99).

| the lone report | replays | instructions | chains new to their worker | GB, by that fit |
|---|--:|--:|--:|--:|
| the first deal | 661 | 2.84e12 | 461 | 68 |
| tails, and 32 replays that were moved | 726 | 2.4e11 | 659 | 94 |

So **tails read 58% of the bytes to log 9% of the run.** The median tail had 1.5e8 instructions. Only 12 of the 726 ran on the worker that had their chain.

## Who restored

These are the tasks that were dealt. Some were withdrawn before they had read much. A *repeat* follows a replay of the same place that was withdrawn or failed. The next column has tails, and summaries that were lost and made again.

| old; new | first replays | repeats | tails and lost summaries | of all those, in a race | scouts | sweeps |
|---|--:|--:|--:|--:|--:|--:|
| `routing`, `data` | 889; 889 | 178; 1,887 | 1,976; 4,701 | 577; 1,026 | 122; 118 | |
| `routing`, `copy` | 667; 0 | 6; 0 | 1; 0 | 674; 0 | 4; 4 | |
| `routing`, `index` | 680; 814 | 150; 143 | 17; 92 | | 186; 7 | 3,079; 0 |
| `sqlite`, two series | 2,343; 3,312 | 336; 254 | 1,577; 1,906 | 2,412; 1,740 | 517; 118 | |
| `mixer`, two series | 1,819; 2,159 | 737; 3,097 | 765; 1,032 | 906; 0 | 7; 7 | |

Launches and a link's `prepare` restore nothing: they read summaries on their own worker. Only 234 of the old sweeps reported any CPU time.
The 9,900 core-seconds that new replays took to reach their epochs are 0.5 s for each of these 20,286, with the plain replay.

In the new burst, `routing` was dealt as 5,717 pairs of a worker and a chain, **or twelve times over.** At 141 MB that is at most 806 of the 920 GB. First replays made 925 of the pairs, scouts 114, and the other two columns 4,678.
The benchmark still says "logged 1.00 times", since it counts only what was sealed.

### A slow store was taken for lost workers

This happened only in the new burst, and it is the worst finding. From second 78, **142 tasks failed** because a chunk had not come in 25 s. For each such failure `Planner::blame` excludes the worker,
and `lose_worker` withdraws all its tasks of that series and forgets its summaries until it returns. One query's trace shows 161 such losses, **among them nearly every worker,** for a median of 3 s each.

The gaps were cut up and dealt to workers that lacked their chains, which kept the store saturated. After second 78, 4,833 replays of `routing` under `data` were dealt, and 3,426 of them were withdrawn or failed.
The store sent about 540 GB in that time. The rule is older than this change, but no read failed in the old burst.

One volume server was 99% busy while the mean was 77%. We infer that the reads which timed out were queued there.

### Three suspects that are not to blame

- **The chunk cache.** A worker received 6 to 13 GB, so its 4 GiB did turn over. But only 77 of 8,639 tasks came back to a chain after 4 GiB of other reads, which is at most 11 GB. The waste is in *different* workers reading one chain.
- **Second requests.** A node sends one for each span of patience, which grows to four times the usual wait. With 24 fetches of 2.3 MB under way at 60 MB/s, that wait is about 1 s, so they add about 1%. This comes from `failover.rs`, and was not measured.
- **SeaweedFS's ranges.** Recordings are read as whole objects, and for those its volume server sent 1.00 times what was asked, in a test on one machine.

**Ranged reads are another matter.** In that test (SeaweedFS 4.48, by the volume server's written bytes), a range of 4 or 64 KiB cost a whole object of 1 or 3 MiB, and 4 MiB of one of 8 MiB, in all 48 tries at each size.
That happened in 22 of 48 tries at 16 MiB and in 3 at 64 MiB, which fits a rule for an object's first 8 MiB. Graphs are read in ranges. So **times of links and linked queries on this store may say little about Ceph or S3.**
It is the likely reason why the store sent 6 to 7 GB/s for two minutes to a link that had written 60 GB, while its tasks used no CPU.

## Why narrow queries wait

A node has two lines of fetches (`Turns`, in the catalog's `shelf/objects.rs`). But `InBulk` marks the chunks of *every* restore, whoever it is for, so a scout stands in one line with all replays, first come first served.
The scheduler's order ends at the core. Eight replays keep 32 requests each in that line, so a scout gets a ninth of its node's 60 MB/s, and 141 MB take 21 s. Single scouts were blocked for up to 36 s.

A blocked scout also looks slow, and a starved cluster looks idle. So races began, "since the scouts are slow, and cores are idle", and added readers: eight on `routing` in the old burst, and three in the new.

## Summaries, hops and `mixer`

**The 13,421 summaries come from halved memory,** [as before](cold-burst.md#what-cut-a-series-into-23000-epochs). One query's launches show 7,040 spans of 1.3e8 to 1.7e8 instructions. A replay with all its memory seals about 1.1e9, and the lone report had 3,290 epochs.
The old burst had 9,397 such spans, and 21,120 epochs. `818e01f4` no longer cuts a running replay, but one that begins beside a rival still gets half (`is_memory_contested`).

**The 925 hops come from tails.** The first deal changed worker 99 times, as intended. Then 241 splits sent 694 tails to other workers. A tail goes to its own worker first, but a late worker has few idle cores, and one split made up to 32 tails.
The pass used 45 s of CPU in its 46 s. Its first 70 visits, near the sink, took 9 s. The rest took 16 ms each, or 13 s, and 8 ms for each 1e9 instructions, or 22 s. So **with 100 hops it would still take about 25 s.**

**`mixer` under `index` missed its chance by a second or two.** Its replays ended at 28.7 s in the old burst, just as those of `routing` began to fill the store. In the new one they had cost 4,300 core-seconds by then, against 3,300, and a few slivers were left.

1. Slivers of 5e6 to 4e7 instructions took 12 to 22 s, for at most 0.6 s of CPU. Another replay waited 31 s to start, and then took 35.
2. At 29.5 s a race made `routing` under `data` urgent. These four queries are `bulk`, and the first one's pass slowed down at that moment. Another's made 110 hops in 90 s, with 0.4 s of CPU.
   We infer that each hop waited for a core that a replay held while it was blocked on the store.
3. They were now there for three more faults, each of which cost summaries. The later 359 replays used 118 core-seconds in 4,400 s of tasks' time.

## What to change, the largest gain first

The gains are estimates. None has been built.

| | change | where | gain |
|--:|---|---|---|
| 1 | A failed read costs only its task. The worker keeps its summaries and its other replays. Exclude it only if its `StoreAccess` says so, or if others can read. | scheduler: `planner/reports.rs` (`blame`), `planner/transfers.rs` | Ends the feedback, which drove much of the last 540 GB. |
| 2 | Price a tail by its chain. Split to another worker only at a key, or for a gain above the *recent* time of a restore. Split and move nothing while most replays wait for the store. | `planner/balance.rs`, `placement.rs`; `Layout` must know the keys | A report reads about 70 GB for 165, and its pass has about 100 hops. |
| 3 | Give the restores of scouts and of urgent replays a line of their own. The front knows the task's job, and so should choose the line, as it does for graphs. A chunk must count as under way only once it has left its line. | engine: `task.rs` (`ReadRecording`); catalog: `shelf/objects.rs`; store: `cache.rs` | A scout reads for 3 s in place of 20. |
| 4 | Begin no race on time that scouts spent blocked on the store. | plans: `query/choice.rs`, `query/evidence.rs` | Up to 68 GB for each series that nobody else wants. |
| 5 | Let a visit run beside replays that are blocked, as lookups do. | scheduler: `worker/dispatch.rs` | Hops of 10 ms in place of 800, for `bulk` queries. |
| 6 | Give a replay at least three times its guest's memory. | `planner/placement.rs` (`assign_replay`) | About a third as many summaries, with fewer replays at once. |
| 7 | Count bytes and blocked time for each task, and save the nodes' metrics. | engine: `task.rs`, `trace.rs`; `scripts/full-size/collect` | Turns this entry's inferences into counts. |

A larger chunk cache and fewer second requests would gain about 1% each.

### Testing them on one machine

The tests need a store whose bytes are limited *in all*. `ThrottledStore` only delays each request by itself. The cluster tests' `Proxy` shares one rate among its connections, and would do if it could stand before a gateway.
The full size had 7 MB/s for each core, so 32 cores need 220 MB/s. Use eight nodes or more, so that a tail seldom finds its chain, and assert counts.

| | test |
|--:|---|
| 1 | In `simulate saturated-store`, fail a chunk that has waited 25 s, and make one host slower than the rest. No worker may be lost, and no sealed span dealt again. A worker that is truly cut off must still be left out. |
| 2 | Give that simulation chains of six checkpoints. Bytes and hops must stay within 1.2 times the first deal's. Then compare the nodes' fetched bytes for a report of `routing` at 1e11, behind the proxy. `slow-machine` and `slow-link` show what is lost. |
| 3 | In a test of the shelf, queue 256 chunks in bulk at a store that is held back. An urgent chunk must be among the next to be fetched, also if it is one of the 256. |
| 4 | Behind the proxy, ask a sparse question beside a window's replays. Its trace must show no race. |
| 5 | In the simulation, block replays on every core, and send a `bulk` pass over sealed summaries. It must end before any of them does. |
| 6 | Ask a window and then a report of `routing` at 1e11, with 4 GiB for each core, and count the summaries. |
