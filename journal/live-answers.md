# Answers about a live run's newest output

**Problem.** Such a question waited 7 to 20 s. The targets are 1.5 s from the save and 3 s from the output, a successor that keeps the narrow p99 under 5 s, and catching up at ten times the service's rate.
[The earlier entry](followers.md#where-the-seconds-go) has the trace of the old follower: 1.8 s to log and seal a length of 3 s, and 1.3 s more to name, write and index it, behind a queue.

## Every guest under `table`

`graph_costs REC table follow:1` on runs of 3e9 instructions, at `87d7841e`, on a busy machine. A second reading of five of them was up to a sixth lower. The shares are from `perf`, over the first 25 s.

| guest | cores at the design's rate | logging, % | sealing, % | indexing, cores |
|---|--:|--:|--:|--:|
| `scatter`, `blowup` | over 9; stopped | 10 | 40, 25 | |
| `learner` | 3.9 | 33 | 3 | 2.3 |
| `classifier` | 3.5 | 62 | 6 | 0.75 |
| `routing` | 1.14 | 42 | 7 | 0.31 |
| `compactor` | 1.12 | 42 | 32 | 0.02 |
| `skew` | 0.96 | 21 | 21 | 0.05 |
| `sqlite` | 0.60 | 87 | 2 | 0.03 |
| `duktape`, `walker`, `mixer`, `chains` | 0.48, 0.44, 0.36, 0.24 | | | under 0.07 |

**So moving the sealing off the logger's thread is not enough.** It helps `compactor` and `skew`. But `classifier` needs two cores for its logging alone, and `learner` over two for its index.

## What was built

| change | why this way |
|---|---|
| A thread for each step, and for each epoch where order does not matter | The logger no longer waits for the names. It takes their clean words only if they are free, since those are a hint |
| A segment is published before its index | A forward read follows the index as far as that goes, and then scans the rest. A segment waits 25 ms for its index, so a quiet service still has one tip for each save |
| One job indexes all segments that lack an index, several at once | Only their families must be named in order |
| Slow logging is cut into pieces, for forks of the replay | It uses only idle cores, and only if one thread would take over 0.75 s. A piece knows no clean words, and the replay must also cross it plainly. By the study's figures that costs up to twice as much |
| The recorder sends every save while the run has readers | The reply to a save tells it so. Three times as many of those lengths are kept, or an ID would have lasted only half a minute |
| A node whose queries wait ends the lease of a silent follower | The lease only spares repeated work, so a wrong guess costs one restore |

These were timed together, and not one by one.

Options that were weighed by reading, and not built:
- **Several resident replays,** each of which logs its share and skips the rest. Each would hold the guest's memory and replay everything plainly. A fork costs one copy, and only while it is needed.
- **Cutting every save into four epochs.** It would save about 0.4 s, but [half as much CPU again](followers.md#where-the-seconds-go) is too much for a target that is met without it.
- **A query's own pass over the tail.** It would pay the same restore as a successor does, once for each query.

An index now changes the tip without moving it. So a rival that had only indexed its predecessor's last segment would have ended a healthy follower. A follower now publishes nothing before it has got further.

## One question's way

One routing server at the design's rate, on two nodes of six cores with the bundled store, at `be7fc853`. The machine was busy, and these processes had priority on twelve cores.
A script asked for the sources of each length's last output as soon as that length was listed. This is one run, and its answers were not checked.

| seconds after the length was listed | accepted | linked | answered |
|---|--:|--:|--:|
| the first question, about a length of 3 s | 0.11 | 2.56 | 2.63 |
| the next three | 0.1 | 2.5, 1.7, 1.5 | 2.5, 1.8, 1.6 |
| the 18 after those, about lengths of about 1 s | 0.07 to 0.23 | 0.8 to 1.4 | 0.9 to 1.4 |

Nearly all of the wait is the CPU time of logging, sealing, preparing, naming and writing one epoch in turn.

Two more runs had three nodes of four cores, and stopped the follower's node with SIGSTOP while questions waited. The longest waits were 4.0 and 2.9 s. The guest was only 3e9 instructions old, and the stop came just before a checkpoint, so a later one may cost more.
In both, the first question took 2.2 to 2.3 s. Away from the stop, nearly all others took 0.8 to 1.6 s. `contrail-bench incident` was not run.

**`classifier` misses by far, and pieces at first made it stand still.** Its epochs fill the logger after about 4e7 instructions, and a piece has only its share of that budget.
Each piece went on logging short epochs, and held them all until its own end, which could be 5e8 instructions away. The executor then ran out of memory, and all of them were lost.
Now a piece is one epoch. One that is full ends the step, and its fork becomes the replay. After any full logger the next step has no pieces.

The same traffic was piped in at the design's rate, with one question after 8 s. Two nodes of six cores and the store shared four real cores with other work, whose load varied, and the three were built with different profiles. So these single runs show the stall, and do not rank the speeds.

| instructions linked after | 15 s | 30 s | 45 s | 75 s |
|---|--:|--:|--:|--:|
| `87d7841e`, with no pieces | 2.2e8 | 3.6e8 | 4.2e8 | |
| `8a0e7c9e` | 1.2e8 | 1.2e8 | 1.2e8 | 1.2e8, and no more after two minutes |
| with one epoch for each piece | 2.2e8 | 4.7e8 | 6.8e8 | 1.1e9 |

That is still only about a tenth of the service's rate. The budget of 512 MiB should probably follow the node's memory, which was not tried.

**A run's first question misses both targets.** Its recorder does not know of readers yet, so its length has 3 s. `contrail-bench growing --seed 71908 --services 1 --instructions 1e10 --only-following` had 5.5 s from the output for that one, and 4.0 s for a second that came 5 s later.
In that run a killed follower cost 4.6 s with no query waiting, and following took 1.16 cores. Sending every save of every run would mend the first question, at three times the uploads and the epochs of runs that nobody asks about.

## An incident

`contrail-bench incident --instructions 3e10 --guests routing,redis,sqlite --calm 15` ran twice at `45c431a0`, on 32 idle cores, with a node killed at second 15 and one paused at 45.

| seed | narrow median, s | narrow p99, of 38 | forward median, of 13 | longest wait | answers checked |
|---|--:|--:|--:|--:|--:|
| 90601 | 0.28 | 5.18 | 1.63 | 16.8 | 22 of 50 |
| 90602 | 0.25 | 3.38 | 1.77 | 19.7 | none |
| the targets | | 5 | 1.2 | 60 | |

Each p99 is a forward question that came as its run's follower was paused, and the longest wait is all-to-all. **The forward median misses by two fifths.** Away from the faults, several forward questions about `routing` took 2.0 to 3.4 s, where the trace above had 0.9 to 1.4.
We did not find why. One guess is that lengths are longer there, since a recorder runs twenty times as long between two saves as one holds it up. Two runs on a busy machine gave medians of 1.3 and 8.7 s for one program and seed, so no cure was tried on it.
Cutting each awaited length in two should save 0.3 s, at the cost given above.

## A long backlog

Other workers used to prepare stretches, which the follower named, wrote and indexed by itself. Now it publishes and indexes what it has, stands aside while [waves](waves.md) extend its tip, and resumes.
The two ways were not timed against each other. Waves were chosen since all their steps use every node, and since they make a second way of spreading needless.

Waves alone did not mend [the follower that stayed behind beside cold queries](bugs/0.2.0/k31-a-follower-stays-behind.md), nor did giving them the first level, as `a047e658` does.
The queries that come during one wave are *earlier* than the next, and an overtaken job keeps over half of the cores. By arithmetic the lag of that test then settles at two minutes.
So a wave that queries wait for now also has the first ticket. After four minutes one wave waits its turn, or a service that is too busy for the cluster would starve all cold queries.

These are the seconds until the test's lag is under a minute, with seeds 0 to 7. The test has seed 1, and allows 600.

| cold clients | seconds | before |
|---|---|---|
| none | 152, 176, 112, 176, 116, 176, 164, 180 | 124 to 364 |
| eight | 176, 368, 136, 580, 344, 188, 564, 560 | five of the eight never |

**The margin is thin.** That test's checkpoints are a minute of logging apart, so a wave has work for only two of the three cores, and the cold queries leave none idle to split it for. The price is that cold queries about other recordings can wait for minutes on a small cluster.

The simulated follower had one thread. It now logs its pieces with the real code, and takes as long as the last piece does after the plain replay of the others. The test of a busy service passes by that.

## Reading a followed graph

`graph_costs` asked 300 forward questions at the byte grain about SQLite's 2.5e10 instructions, at `87d7841e`. The follower had epochs of 3 s and looked ahead, and the whole link had 24 epochs.

| | graph, MB | skeletons, MB | median, ms | p99, ms | p99 of round trips |
|---|--:|--:|--:|--:|--:|
| `data`, linked whole | 38.5 | 0.0 | 0.6 | 3.0 | 12 |
| `data`, followed | 48.9 | 1.9 | 1.6 | 258 | 40 |
| `table`, linked whole | 110 | omitted | 0.9 | 418 | 57 |
| `table`, followed | 54.7 | 1.8 | 1.8 | 311 | 43 |

**Under `table`, which runs are followed under, the whole link has the same slow tail.** So the cause is not following, but naming what no output has drawn on.
The graph that drops all of that has next to no skeleton. So nearly every union of unions in the others is *barren*, and the slow questions follow those chains until they turn to a scan.

The experiment `b7f455c0` marks unions from the whole graph, and has the forward search skip the others. So it shows the most that an index without them could gain. These are of the followed graph under `table`:

| the search skips | of 1,279,689 unions of unions | p99, ms | p99 of round trips |
|---|--:|--:|--:|
| nothing | | 359 | 43 |
| the dead: no row draws on them, and no location holds them or a descendant at the end | 18,815 | 348 | 43 |
| the barren: no row draws on them | 1,273,399 | **7.4** | 11 |

**So compaction cannot work.** The barren chains are still live, and a later output may draw on them. The cure is to mark them in the index, and to have each later segment take the mark from those that its rows reach.
That would serve whole links under `table` too. It was not built: waves would have to make the marks as well, and a read of segments that lack an index would have to find for itself what those revive.
