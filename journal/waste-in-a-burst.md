# Taking the waste out of a burst

## The problem

[At full size](where-the-time-goes.md) the burst waited for the store, and [on 32 cores](schedule-the-series.md#the-result) no rule had yet shortened a wait.
[The diagnosis](reads-in-a-burst.md#what-to-change-the-largest-gain-first) listed what to change. This entry has the scheduler's part of that.

## The result

**The slowest narrow query is faster on each of three fresh seeds, and the target of 45 s is met on one.** It took 76, 68 and 38 s, where 0.3.0 took over 100, 100 and 97.
[The benchmarks](earlier-documents/benchmarks-in-detail.md#the-cold-burst) have the table. The gain belongs to all of `42664e7c`, which also has smaller checkpoints, lazy compiling and quicker passes.
**No change below was timed by itself.** A burst takes a whole machine for four minutes.

These are the core-seconds until the last narrow query ended or was stopped. A replay counts for the query on whose account it ended.

| 0.3.0; `42664e7c` | seed 10521 | 10522 | 10523 |
|---|--:|--:|--:|
| the last narrow query ends at second | 145; 104 | 127; 100 | 146; 81 |
| narrow queries' replays | 990; 1,290 | 1,264; 1,593 | 1,991; 1,319 |
| their scouts | 418; 376 | 258; 236 | 200; 197 |
| scouts under `index` | 243; 359 | 72; 150 | 56; 85 |
| wide queries' replays | 150; 152 | 270; 114 | 171; 527 |
| narrow queries' replays that were preempted, counted | 52; 29 | 91; 18 | 90; 24 |
| moved | 106; 14 | 122; 2 | 36; 9 |
| split | 130; 57 | 63; 105 | 179; 95 |
| restores, as a share of all replays' time | 21%; 10% | 16%; 11% | 14%; 12% |

Four answers about Redis differed between the versions, on seed 10523. Each version builds its own Redis, with another kernel, so we take those to be different runs. That was not confirmed.
A burst on Redis alone at 6e9, with that seed and `b9de6e02`, had no wrong answer: 7 equalled the oracle's, and 43 those of summaries on one machine.
On *one* recording of Redis at 1e10, which 0.3.0 made, `b9de6e02` gave the same 17 narrow answers as 0.3.0's summaries, and 8 of them had rows. The four queries themselves were not asked again.

0.3.0 does not log the CPU time of a withdrawn task, so its first rows are too low. Its first run also had a busy host.

## The changes

| what we saw | change |
|---|---|
| A failed read excluded its worker, whose summaries were then replayed from the same store. | It costs only its task. So does a killed or frozen executor, since probes find a sick machine. `saturated-store --upset timeouts` shows it. |
| Tails read 58% of the bytes for 9% of the run. | A tail, or a part of a lost epoch, must log for as long as a restore lately takes. Each tail is charged its share of a restore. |
| Narrow queries became `batch`, most likely because the host was slow. | From four times the usual cost a narrow query only counts as larger. It changes class at sixteen. |
| A node has room for two scouts beside its replays. A third took a replay's memory, which halved all later ones. | Beside replays a scout gets 320 MiB of buffers. A replay keeps three times its guest's size. |
| A scout that its query waited for stood for up to 10 s behind other tasks, among them earlier queries' guesses. | Guesses go behind all needed scouts of their level. |
| Trials of hubs took 130 core-seconds, ahead of narrow queries. | Only a series' first narrow query runs one. Under `index` it has the place of the replay that follows it. |
| A wide query became small once its summaries existed, and so did a link. Their passes then went before the next narrow series. | A wide query keeps its size, and a link that nobody asked for counts as a whole replay. |
| From second 60, wide queries took turns from the last narrow series, and their short tasks had one tick in sixteen throughout. | They let a burst pass for up to two minutes, with neither. |
| Forward flows in Redis scouted for 145 to 187 core-seconds, and then needed summaries after all. | A forward flow that keeps moving turns to summaries if its pace says that the rest costs 45% of them. |
| Races began on time that scouts were blocked, and passes waited for the cores of blocked replays. | Blocked time does not count towards a race, and a blocked task lends its core to a pass. |

Before the wide queries' patience and the rule for forward flows, the slowest narrow query took over 80, 57 and 68 s on seeds 61109, 4242 and 777. We made those rules from these runs, and did not repeat them.

## What failed, and wrong guesses

- **Bulk replays that seal before they yield.** A short link beside a long `index` query then took 133 s in the simulation, where 120 are allowed, and passed again without the change. They are still killed.
- **Counting only CPU time towards a race** also stopped races for scouts that wait for a lost worker. The scouts' storm then had 18 races won by summaries, where it needs 28.
- **Taking a replay that used no CPU for a tick to be blocked** was a guess. The executors' own count of blocked time replaced it.
- **`Layout` does not know the keys.** The measured time of a restore already has the store's speed in it. The simulation makes 16 tails where real machines made 726, so it cannot judge this rule.
- **Two waves of replays,** so that a report's pass hides behind the second, were not built. That pass took 6 s of CPU at 1e11, and the further restores would cost a third of the gain.
- **Probing a guess before its long legs** would not help Redis. Its guesses miss only in each leg's first stride. Its scouts simply cost 2.2 ns an instruction, where logging costs 4.2.
- A cramped storm that had ended after 884 of its 900 s then passed them. Its planner evicted part of an epoch that could be no shorter, and replayed it four times. It now keeps that much, and the storm took 804 s.
- Two tests of refusals failed narrowly, though no rule for reads had changed. One now has eight times the runs. For the other, a booked read gives its place up a tick sooner, which was not timed on real processes.

## What stands in the way

The cores are busy: 2 to 5 are idle on average, and the faults alone account for 4. So only less work can shorten the wait.

1. **The narrow queries' series cost 1,300 to 1,600 core-seconds,** or 46 to 57 s of the 28 cores that the faults leave. They come within a minute, and the last waits for the others. The routing server's took 640 to 940.
2. **A fault costs a quarter of each unfinished series,** so those are logged up to 1.4 times. A second copy of each summary would spare part of that. It was not built.
3. **Scouts still take 280 to 740 core-seconds.** Those under `index` go before narrow queries' summaries, and have grown. On seed 10521 two forward flows also scouted for 90 core-seconds each, and turned to summaries only after 41 and 45 s.
4. **The nodes' own processes take 230 to 270** in a whole burst.
5. **The series of one run read the store once each,** since each policy prefers other workers. On 20 machines three series fetched 27 GB of a recording of 8. One order for all policies would also put all their work on the same workers, and was not tried.

On seed 10521 two queries were refused, where 0.3.0 refused none. We do not know which rule did that. A trial under `index` now counts as cold work, which is the first thing to look at.

The scheduler and the plans were meant to shrink. These changes added about 140 lines net, and removed no mechanism but the exclusion for failed tasks.
