# One order of tasks

## The problem

On ten real machines a 0.1 s follow-up took 115 s beside one narrow query on a dense guest, and 18 s beside all-to-all. Under a wide query
nodes lost etcd with nothing broken. Thirteen mechanisms shared out memory, the decisive ones outside the simulation, and all in the process
that keeps the leases. Each had been added for one failure, and nobody could say what two of them did together.

## What was chosen

Everything that costs anything is a task in an [executor](executors.md). A worker sorts its tasks in one order, and that order decides
cores, memory and disk. A planner derives the needed tasks from what the client lacks, as `make` does, so a failure only erases entries of a
table. [The architecture](../docs/internals/architecture.md) describes the result; this entry has the roads not taken.

| question | options | why |
|---|---|---|
| Who plans? | each query's coordinator, as before; or one planner for each series | Two coordinators cut one recording differently and evicted each other's summaries. One planner sees all wants, so eviction can be by next use. It costs one more role, and 1 s when a planner dies. |
| What is reserved? | memory for each query at admission; or for each task | A query's need is not known until it has run, and differs a thousandfold. A task that outgrows its reservation runs again with four times as much. So an accepted query does not literally keep its memory: a better class takes it. |
| How does a better class get a core? | cut the replay short and seal it; or stop the process | Sealing takes up to a second, and `SIGSTOP` none. |
| How do passes cross epochs? | a chain; overlapped hops, as before; or a join by address | The graph was to make the chain rare, so the overlap was deleted with its fences and lanes. The join was not built. **This was the worst guess**: see below. |

None of these pairs was built both ways, so the table has reasons and not measurements.

## What the simulation found

- **Simultaneous jobs all ended last.** Each worker ordered jobs by their arrival there, so three that came together shared the cores: all
  took 19 s. A ticket from the planner, the same at every worker, gives 6.5, 13 and 19 s.
- **Admission.** The figures are median waits at full load and at three times that, where 20% more is allowed.

  | the window | full | triple |
  |---|---|---|
  | grows with each end, shrinks with each refusal | 6.9 s | 9.6 s |
  | grows only if nothing was refused since the last end | 6.3 s | within 20%, but a burst on an idle cluster then waited longer than full load |
  | the same, and forgives one refusal | 6.7 s | 8.5 s |
  | shrinks only while a decaying count of refusals is high (chosen) | 7.2 s | within 20% |

- **Two planners of one series evicted each other's summaries for ever.** A worker now deletes a summary only when all have given it up.
- **Cuts piled up.** Each replay had to keep every earlier cut, and added its own. Cuts on which nothing rests are now forgotten.
- **Eviction cascaded.** With summaries at 120% of the room, a small epoch evicted a large one, which evicted the next: 1.73 times the
  replay. Sparing victims much larger than the newcomer gave 1.72. Sparing those needed less than twice as late passed the limit of 1.7.
- **A replay was moved for ever** because its position changed less often than the patience allowed. Patience now doubles with each restart.

## What only real machines and real load found

The simulation's summaries are tiny and its passes cost the same at any size, so it showed none of these.

- **Room for a suspended replay made seven times the epochs.** Each replay had two fifths of a core's memory, less the guest. At 3e11
  instructions that gave 2,400 epochs where there had been 340. A warm query took 9 s in place of 0.3 s, and linking minutes, since a hop
  costs by the size of the live state and not of the epoch. A replay now has four fifths unless another class or level wants the worker.
- **Order of arrival is wrong for costs that differ a thousandfold.** In an overloaded mix of nine guests, 7 to 14 of 72 queries passed
  50 s, against 2 or 3 at `b36f428`. Batch and Bulk jobs now sink a level as their cost grows. The price is that a long query is slowed by later
  short ones. Putting links last of all starved them under steady queries, and was undone.
- **A link kept its disk**, and the query beside it failed. A planner now evicts down to the room that it is offered.
- **A task always ran where its inputs were**, even if that machine had lost the store, had a full disk or crashed every executor. An
  independent fault check found all three.

## What mixes of hard guests then showed

The nine-guest mix at 5e9 on 32 cores, and a cold burst of 50 at 3e11 on 80 real cores, both with faults.

| what was seen | the cause | the change |
|---|---|---|
| Five narrow queries on `learner` passed 50 s in three runs of three, where `b36f428` answered them in 30 to 41 s in two runs of three. | An expensive narrow query was `bulk`, beside `index` queries and links, and sank below them. | It is `batch`. Links have a class of their own, last. |
| The first narrow query on the routing server never ended in the burst. | It was demoted after 0.9 s. Ten ticks of logging *in all* counted as a measurement, which 80 replays reach in their first, slowest tick, and a class could only get worse. | Ten ticks for each replay; waits for the store are not counted; and this one judgement can be reversed. |
| A warm query about one channel took 7 s, where `b36f428` took 0.2 to 1.2. | A worse class gets one tick in twenty, on each node at another moment, and a pass waits for that at every hop. | A planner's first wide query is served as `interactive` for two core-seconds. A token bucket for each class would have slowed one replay, and so its whole query, by a third. |
| A linked report took 10 s for 4 s of work, and one to three replays of each cold query ran twice. | An executor that passed its reservation was killed. | It is stopped, and its reservation grows by a quarter. |
| Summaries of running narrow queries were evicted: 1,011 for one query. | Probably several: after a fault a series has two or three planners, and each counted its files against the others' room; a cheap question put its whole `index` series first; and the cache of graphs counted as used. | All three are changed. The trace did not say which it was, and now gives the room with each eviction. |

Changing the order also sent the simulation down new paths, where it found two hangs that had been there all along. A planner that had declined to adopt another's replay ordered the same
one, which the worker dropped as a duplicate, for ever. And rows that waited for their reader could hold the memory that a repeated backward task needed, since forward tasks ranked first.

*Short of disk,* most of the time went on restores of tiny epochs. Joining evicted neighbours, and wanting a repeated backward task only when the forward pass arrives, took seed 8300876 from over 900 s to 220.
Making an excluded worker stay out for as long as the work that it had wasted did nothing for the one seed in 2,000 that still fails, and was dropped.

*In a second cold burst,* five narrow series and their links still needed more than the 11 GB that a worker offered, and the queries were charged 11,500 core-seconds where 5,200 would do. Letting a series take
only free room from another of its class was tried in the simulation, with four series at 150% and 250% of the room. It replayed 1.12 and 1.47 times the run, against 1.09 and 1.44, and was dropped.
Summaries may now have 85% of the disk while jobs have few other files.

*Levels by what a job had used* let every later job overtake an accepted one for its first seconds: with two later `index` queries of its own size, one took 44 s in the simulation where it took 20 alone.
A level now counts the expected replays too, and that wait is within a fifth of 20. Splitting late replays also while epochs wait for room took the worst wait of twelve cramped runs from 2.2 times the roomy one to 1.85.

## The first timings of the mix

    contrail-bench mix --seed 50311 --instructions 5e9 --queries 72 --rate 144 --fault-every 10 --timeout 50

That is one unlinked recording of each of the nine guests, and a node killed or paused every 10 s. It is an overload: about 50 s of
work for all cores arrive in 30 s. **The rebuilt scheduler is worse at it than the first, `b36f428`.** The first two columns ran in turn,
and the third later, on another machine of the same kind. Each cell lists its runs. A class has so few queries that its p99 is its longest wait.

| seconds | `b36f428` | `38f7fd4` | `b2ef316` |
|---|---|---|---|
| narrow (42 queries), median | 0.23, 0.22 | 0.38, 0.77, 0.40 | 0.72, 0.37, 0.64 |
| narrow, longest | 9.6, 9.1 | all failed | failed, failed, 29 |
| narrow follow-ups, median | 0.08, 0.08 | 0.17, 0.15, 0.16 | 0.20, 0.18, 0.19 |
| narrow follow-ups, longest | 1.9, 1.6 | 2.2, 1.6, 1.6 | 5.0, 2.2, 1.7 |
| window (11), median | 0.59, 0.55 | 2.5, 1.1, 1.9 | 4.5, 1.1, 1.2 |
| window, longest | 18, 19 | all failed | failed, 18, failed |
| channel (4), median | 0.24, 1.2 | 31, 6.9, 7.7 | 4.2, 6.6, 7.3 |
| channel, longest | 4.4, 5.6 | 39, 15, 44 | all failed |
| all-to-all (1) | 4.5, 3.7 | 34, failed, 34 | failed, 23, failed |
| `index` (14), median | 14, 13 | 46, failed, 32 | failed, 29, 32 |
| `index`, longest | both failed | all failed | all failed |
| queries that failed, of 72 | 2, 3 | **8, 14, 7** | **13, 7, 5** |
| queries that were refused | 0, 0 | 5, 0, 5 | 1, 0, 0 |
| core-seconds in all | 1,572, 1,465 | 1,686, 1,726, 1,636 | 1,872, 1,694, 1,846 |

*Failed* means that the query in that place passed 50 s or ended in an error. At `b36f428` all were time-outs, on `learner` under `index`.
At `b2ef316` at least 6, 6 and 3 were errors, whose text was not kept. The later fixes, `44de8cb` to `72480fa`, have not been timed against the baseline.
One run of `72480fa` at 2e9 instructions, in a development build on a busy machine, had no failure: a narrow median of 0.31 s, and a longest narrow wait of 13.6 s.

No answer was found wrong, but the check is weak: the oracle gave only five answers of a run in time, and was not asked in the third column.
The rest were compared with a repeated query of the same version, a `--cold` one where it has that. The tally of `b2ef316`'s second run was lost.
