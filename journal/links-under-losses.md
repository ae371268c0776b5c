# A link on many workers that fail

**Decision.** Neighbouring tasks exchange their results in groups. Each prepared epoch has a spare on a second worker. Files go to the store only under frequent losses, in the background, and are read there only if their worker is lost.

**Problem.** At full size [a link in waves did not end](waves.md#at-full-size). It had an item for each of 3,520 epochs and 128 shards, and once it saved its results it read each as a small range of a large object.

No full-size link has run since. The figures for that size are counts, or come from the simulation.

## Exchanges

| option | verdict |
|---|---|
| One request to a holder for all of a task's items | Not built. It cuts the requests between workers, but not the planner's lists, the executors' calls, or the objects in the store |
| Groups of the epochs that lie on one worker | Not built. The shares would cross the network once and not twice, but the groups would change with every loss, and belong in the savepoint |
| Up to 128 groups of consecutive tasks, with a step that gathers for each | Chosen. One operation serves all three exchanges, and neither the scheduler nor the peers' protocol changes |

| items that are read at full size | before | now |
|---|--:|--:|
| from the epochs to the joins | 450,560 | 3,520 + 16,384 |
| from the joins to the ties | 450,560 | 16,384 + 3,520 |
| from the sorts to the buckets | 262,144 | 1,024 + 32,768 |

On 32 cores the three steps took 1.9 of 372 core-seconds for `routing` at 2.5e10, and each added 0.1 s to a wait of 17.8. Cut into 3,129 epochs, they took 8.2 of 2,030.

In that second run the cores were idle for three quarters of the sorts' time. By reading, that is for the tables and blocks of earlier segments, which are small ranges of large objects and which each node caches.
So one group's sorts now run on one worker, where they are also gathered. That change was not timed.

A saved item is now an object of its own, or several of 2 MiB, and is read whole. Only its offsets are a range, of an object that has nothing else.

## When to use the store

Tasks used to write their outputs to the store after two losses. Now no task knows of it: each worker copies the files that a later step may still need, and a copy stands in only for a lost file.
At 100 workers two losses are no reason to copy 70 GB, so it takes an eighth of the workers, and at least eight, or half of a small cluster. One that is back within two seconds counts a quarter, and a lost planner half of all that is tolerated.

## What 20 real workers showed

`621fbb3b` had all of the above. It linked `routing` at 3e11 on 20 workers of 4 cores, with a fault every 30 s, and **failed after 133 s** with a full store.

*Wrong guess:* that a lost epoch, replayed whole, gives the same summary. The simulation had assumed so, and there a loss cost four seconds. But three of the four faults voided the wave, one of them when nearly all segments were written.
It had also begun to copy its files, after what then counted as two setbacks. The copies and the void segments took over 10 GB, for a graph of about 5.7, and the next segments did not fit.
We then deleted summaries from a cache, and linked again with the same cuts:

| the second replay has | summaries that differ |
|---|---|
| the same memory: `routing` | 0 of 6 |
| an eighth less memory: `routing`, `sqlite` | 4 of 4 |
| the same memory: `sqlite`, before code was compiled block by block | 0 of 4 |
| the same since then: `sqlite`, `duktape` | 8 of 10 |

That link's summaries came from a burst, in which replays get varying shares of memory. Copying to the store came too late to help: the store took about 200 MB/s, and the segments needed all of that.

| option | verdict |
|---|---|
| Make replays repeatable | The memory could be noted and given again, but not what an executor has compiled |
| Copy the prepared epochs to the store after the first such event | Written first. In the simulation a full-size link then took 126 s with a loss every 30 s, against 77 with none. The real store would be far slower, and need twice the room |
| **Copy each prepared epoch to a second worker, always** | Chosen. At full size that is about 700 MB for each worker, while its cores are busy with replays. All later steps give the same bytes, so a loss costs one worker's share of those |

The same trace had a worker that came back from a partition, and failed seven fetches from three holders. The link blamed two of them, and sent all files through the store. A holder is now bypassed only once it has failed two readers.

**With spares,** five processes of one core linked `routing` at 3e9, while one was stopped as the joins began and another was killed as the segments were written. None of the 19 epochs was replayed or prepared again.
Two joins, eight ties and two writes were repeated, and an answer from the graph equalled the summaries'. The spares took 0.5 of 44 core-seconds. The stopped worker cost five seconds, for which fetches wait.

## The same 20 workers, with spares

At `b9de6e02` the link of `routing` at 3e11 **ended after 137 s,** in 6.2 GiB, though it lost four workers. Its summaries were at hand. No wave was joined again, and nothing was copied to the store. It is one run, and no calm one was made beside it.

| step | tasks | from, to (s) | core-seconds | faults |
|---|--:|---|--:|---|
| prepare, and the spares | 557; 510 | 0, 14 | 485; 5 | a kill at 8 |
| gather, join, gather, tie | 128; 128; 128; 557 | 12, 29 | 355 | |
| solve | 1 | 29, 32 | 4 | |
| write segment | 557 | 32, 54 | 333 | a silent worker at 39, which cost no task |
| rename families | 1 | 54, 57 | 3 | |
| sort and gather entries | 560; 140 | 57, 74, and a few to 114 | 403 | a silent worker at 69 |
| write bucket | 387, for 128 buckets | 74, 134 | 278 | a kill at 98 |

The workers were idle for two thirds of the time. **The buckets took a minute, for 182 core-seconds of work that was kept.** Of their attempts, 192 were withdrawn, 64 failed to fetch from the killed worker, and three were refused by the store.
We infer that the store could not take all the buckets at once, and that the scheduler then moved tasks off each worker whose store had become slow, which only added writes. Starting few buckets at a time is the next thing to try.

## What is left

- **A lost coordinator or planner still voids the wave,** unless the link has been copying to the store, since a savepoint lists no files. So does the loss of an epoch before its spare is made, or of both.
- **A voided wave's segments stay in the store until the graph is published,** so the link then needs up to twice the graph's room.
- **Two steps are serial.** At 2.5e10, solving took 0.13 s and renaming 0.14 on one thread, and the solver reads 13 MB. At full size that is about 15 s each, and 1.6 GB for one worker to fetch. Under `table` solving took five times as long.
- **The sorts still read every segment back.** Sorting the entries for inputs where a segment is written would add an exchange, and a lost worker would still need the old way. It was not built.

## The regressions against 0.3.0

None of these is mended. The first two were measured side by side on a busy machine, in core-seconds.

| under `data` | replay | all else before the index | the index | in all |
|---|--:|--:|--:|--:|
| `routing` at 2.5e10: 0.3.0 | 129 | 63 | 52 | 243 |
| in waves | 134 | 99 | 53 | 286 |
| `skew` at 3e9, in 26 epochs: 0.3.0 | 17.4 | 0.5 | 0.2 | 18.2 |
| in waves | 17.6 | 24.3 | 0.1 | 42.0 |

- **A closed wave prepares what is dead.** The profile is flat: no function of those steps has over 3.1% of the link. Finding the unread exits from the summaries would need a fourth exchange and every summary at once.
  It would also miss what only a dead value reads. Looking one epoch ahead, as a follower does, needs no exchange, but makes each prepared epoch depend on two summaries. That is the one to try.
- **`blowup` is not far over its budget.** At 3e9 it linked in 500 core-seconds to 241 MiB, where four times its recording is about 225. So no forecast of the size could refuse it early. The old linker did so only because it weighed transfers unpacked.
- **A report costs by the number of epochs, and not by the linker.** One of 225 MB took 0.41 core-seconds on a wave's graph and 0.48 on 0.3.0's, with 23 and 24 epochs. On another machine it took 1.0 with 33 epochs, and 3.6 with 3,129.
  A mark for barren unions would not help it, since that serves [forward questions](live-answers.md#reading-a-followed-graph). It is still not built.
