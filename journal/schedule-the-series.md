# Scheduling the series

## The problem

Three designs missed the cold burst's target, and each guessed at the cause from the simulation. This time the nodes count what becomes of every task's CPU time, and `contrail-bench mix` prints it.
We read that table, and the nodes' logs of two real bursts, before we changed anything.

    contrail-bench mix --burst --seed 61109 --instructions 1e11 --guests routing,sqlite,redis --storage-size 30GiB --fault-every 30 --timeout 70

This is the scheduler of 0.3.0, in one run on 32 quiet virtual cores of an EPYC, with the scheduler's debug log on. Seven narrow queries passed 70 s.

| core-seconds | in all | kept | withdrawn | preempted | on a node that was killed |
|---|--:|--:|--:|--:|--:|
| replays | 1,908 | 1,736 | 39 | 75 | 59 |
| scouts | 611 | 431 | 151 | 24 | 5 |
| the nodes' own processes | 266 | | | | |

Of the replays' time, 378 went on reaching their epochs, 1,268 on logging and 262 on sealing. Scouts that later gave up had cost 412.
The routing server was logged 1.09 times, in 956 summaries, for 891 core-seconds. Redis was logged 1.11 times, for 811.

**So the guess that series are logged many times was wrong** wherever the disks have room. Only a tenth of the replays' time was thrown away. The waste was in scouts that gave up, and in restores.
And a series costs 600 core-seconds to log and seal on this machine, where the study had 380 to 500.

## What the logs showed

| cause | what it did | change |
|---|---|---|
| A series claimed all that it had yet to seal on *every* worker's disk, and all of the disk until its first summary. At full size that is 240 GB of each 19. | Every later series had only its guaranteed part. Its replays stopped early or were not placed, and what it sealed was evicted. | It claims twice the worker's even part, by a usual rate until it has measured its own. One that must wait for room begins no replay that would stop early. |
| A series had its place on the disks by its best job, even if that only scouted. | A window went before a report for 23 s, because a quick question about the same run had come earlier. | Only jobs that use summaries count. |
| Cores counted as idle if only jobs two levels below the planner's *smallest* wanted them. | One scouting query made its own series' replays count as idle, so those were split again at every tick: 100 splits for one report. Scouts also took every core from dense narrow queries, and began races. | Replays and scouts each have their own count. No core that a narrow query wants is spare for scouts. |
| Idle cores that had no room for a planned epoch were still offered tails. | More splits and moves, none of which could be placed. | Nothing is split while an epoch waits for room. |
| A lost worker's epochs were not divided while a later series had the cores. | The first series ended a whole epoch later. | A series may take the cores of later ones. |
| A query that came when a series was partly made was smaller than the first one. | It took its series past an earlier one that was nearly done. | A narrow query's size is what is missing now. |
| Each new planner or coordinator sent the scouts out again. | Up to 12 s of racing, for a flow that was known to be dense. | The choice is the job's savepoint. The race for orphaned replays is gone. |
| Each long flow scouted by itself, at a pace taken to be a plain replay's. | A forward flow in Redis scouted for 26 s and 93 core-seconds, and then made the summaries. | The series' flows count together, a forward one at its measured pace. |
| Replays took half the memory whenever jobs of two levels had tasks, which in a burst is always. | Summaries of 1.2e8 instructions. | Only jobs that take turns with each other halve it. |

Two more bursts with those changes, on a machine that left them about 16 cores, showed these:

| cause | what it did | change |
|---|---|---|
| A query that needed a little less of a series overtook the first one, which then took turns. A turn made each replay seal and start again with half the memory. | Every replay of the series began twice. | A later query does not pass one that is a level behind it, and a turn cuts no replay. |
| Splits were made for a gain of 0.2 s. | Dozens of tails each paid a core-second for a restore and for compiling the guest. | In a long run a split must gain a second. |
| A backward flow was taken to have the whole run ahead of it, and so was a forward one whose guesses had covered that. | Such flows joined or began summaries too soon. | What scouts skip or have guessed does not count. |
| Each sliver that a lost worker left used up one of the new epochs. | One lost stretch of 1.1e10 instructions became a single epoch. | Each gap gets epochs by its own length. |

These changes were not timed one by one, since each burst takes the whole machine for minutes.

## One stretch for each worker

The first deal already gave each worker neighbouring epochs. What scattered them was the 377 splits of a full-size replay, each of which adds two handovers to every later pass, and the moves of replays that waited behind another series.
Now a split counts that cost, and a tail goes to its own worker first. A few lost epochs go to few workers, and a waiting replay is moved only once other cores have been idle for 1.5 s. A visit crosses up to 256 summaries in place of 32.

In the simulation, three series came to 40 workers three seconds apart, with disks for five:

| | handovers in a pass | epochs in a series | replay, against its usual cost |
|---|--:|--:|--:|
| with the claims and the splits above | 69 | 552 | 1.17 |
| a series that lacks room begins as many whole replays as fit | 171 | 350 | 1.07 |
| **it begins none while those ahead still replay** | **40** | 323 | 1.05 |

## What failed

- **Every replay seals before it yields.** A narrow query then waited for the sealing of dense replays under `index`, and `an_index_query_gives_way_to_a_narrow_one` failed. Bulk work outside a turn is still killed. It loses only what it has logged since it last filled its memory.
- **Whole memory for the first job in the order, always.** Under overload each narrow query then preempted an accepted long one, which took 1.24 to 1.32 times as long where 1.2 is promised.
- **A first real burst of the new rules** ran on a disk that an earlier run's store had filled. Both series were evicted as they were made (1.35 and 0.97 times), and nine narrow queries passed 70 s. Too little disk still costs that much.

## The result

**The target is missed, and no run shows a gain in the waits.** [The benchmarks](earlier-documents/benchmarks-in-detail.md#the-cold-burst) have three bursts of `6e3c2372`. This is where their core-seconds went:

| seed | replays | of those: reaching the epoch | withdrawn, preempted or killed | scouts | of those: given up | trials of hubs | preparing links | the nodes themselves |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 61109 | 1,572 | 383 | 163 | 580 | 265 | 109 | 242 | 331 |
| 4242 | 2,354 | 461 | 146 | 615 | 351 | 68 | 42 | 283 |
| 777 | 3,419 | 854 | 305 | 284 | 207 | 65 | 213 | 643 |

A fault every 30 s leaves 28 cores on average, which the store shares. One series took 620 to 900 core-seconds each time that it was logged. So two series that come together need 44 to 64 s before any scout or fault, and 45 s needs cheaper logging.
A report that had the cluster nearly to itself took 22 s. These stand between that limit and the waits, the largest first:

- **Restores are still a quarter of the replays' time,** which is no better than before. One query's replays were still split up to 101 times.
- **Ordinary narrow queries were demoted.** On seed 61109 the three on Redis, and later a report, became `batch`, most likely since a busy host made their replays cost over four times the usual. Redis was then logged only 0.19 times, while links and wide queries ran.
  The measure should be the pace against that machine's own, and not against a constant.
- **Scouts that give up** still cost 200 to 350 core-seconds. A lone forward flow in Redis scouted for 47 s first.
- **Summaries are still short.** The routing server had 720 to 900 for each time that it was logged, where it had 880.
- **A link begins during the burst,** and every dense query runs its own trial of hubs, again after each takeover.

At full size, `8a0e7c9e` had the first of the three changes to the scheduler, and was no better than 0.3.0's. Each series was logged once and nothing was evicted, but the routing server had 13,421 summaries, and restores took a third of the replays' time.
So the simulation's one visit to each worker has not been shown on real machines.

The report's trace there shows a vicious circle. The store was overloaded, and 85 replays failed as `unavailable`. Workers were left out 96 times for want of another node or the store, and `blame` in `planner/reports.rs` does that for one such failure.
A worker that is left out takes its other replays and its summaries with it. Those were cut up and restored again from the same store: 2,587 of the query's tasks were withdrawn, and 2,507 gaps planned.
**A failure of the store that all workers share should exclude nobody.** That is not mended.

The scheduler and the plans were meant to shrink, and these changes added about 250 lines to them.
