# A follower is a row of short jobs

**Problem.** A live run was linked only at *milestones*, each four times as long as the last. So up to three quarters of it had no graph, and a query about its newest outputs
needed the summaries of the whole run on the workers' disks. Linking needs no future, so a graph can grow with its run. The question here is how that work holds its cores, and how queries meet it.

## How it holds its cores

| option | |
|---|---|
| one endless task for each run | It would keep a core while it waits, so a node of eight cores could follow eight quiet services and then starve its queries. It also sinks a level each time that its cost grows fourfold. Not built |
| threads of the node, outside the scheduler | No sandbox, no reservation, and no giving way. Not built |
| one job for each length, which resumes from the tip | Resuming reads the names and restores the guest, which takes longer than linking a length of a few seconds. Not built |
| one job for each length, with the state left in the idle executor | Logging and writing would not overlap between two jobs. The routing server needs about 0.9 cores, so one thread that also waits for the store would fall behind. Not built |
| **a job that asks for steps until there are none, with the state left in the idle executor** | It needs no new rule in the scheduler: it is planned like an inspection |

The executor's state is only a cache, and is used only if its tip is the stream's. So preemption, a crash and a new node are all one case.

The task reports by calls and has no text. The scheduler takes a task's text to be a pure function of its job, and would join the texts of two attempts.

## The first measurement missed every target

One run of each, on a quiet virtual machine with 32 cores, as four nodes. The recorders, etcd and the store's five daemons shared its cores and its one disk, which had 77 GB free.
The version had followers, but none of the changes below, and saved a length only at each checkpoint, every 7.7 s. Both runs were ended by their time limits before any answer was checked, and version 0.1.0 was not run beside them.

    contrail-bench growing --services 20 --only-following --instructions 1.6e10 --seed 80136 --timeout 60
    contrail-bench incident --instructions 1e11 --seed 80136 --timeout 150

| `growing`, 20 routing servers | target | measured |
|---|---|---|
| cores for each, by the instructions linked | 1.2 | 1.32, of which the follower's task took 1.19 and merges 0.004 |
| from an output to its answer | 15 s | 20 to 50 s, of which 16 to 39 s passed before it was saved. Of 40, 15 were refused and 4 passed 60 s |
| from a killed follower to the next tip | 20 s | 26.5 s |

The followers linked only 40% of what arrived, on 10 cores, and the recorders' own saves were late too. The disk filled by 400 MB a second, until little more was left than the 13 GB that Contrail keeps free.
Twenty servers and their graphs write about 140 MB a second, and the store keeps four copies. So this most likely measured the disk, and that machine has room for about eight servers.

| `incident`, three runs of 1e11 | |
|---|---|
| catching up | not done 150 s after the 140 s of recording. The queries show that `sqlite` and `mixer` had been linked, and `routing` not |
| backward, on `sqlite` and `mixer` | 0.16 to 1.2 s, under faults and beside cold passes that took all cores |
| forward, on those | 0.4, 6.3, 7.5, 17 and 27 s. Each waits for the newest length to be linked |
| narrow, on `routing` | by their own passes: nine of those that were logged took 0.8 to 27 s, and eight had no answer when the run was stopped |

The disk was as full, from just before the burst. Deleted objects leave the daemons' files as large as they were.

### What was changed for it

None of these has been timed on a quiet machine, alone or together.

| what was found | the change |
|---|---|
| A run that was far behind used under three cores of 32. At most eight stretches were under way, and the follower first did two stretches' worth itself, while the first to be prepared waited | sixteen, and one stretch of its own |
| The list of checkpoints was up to sixteen epochs old, so a backlog of 28 epochs was helped with one stretch | four epochs |
| A follower's task that began on a busy node got one thread for writing, though all later steps wait for it | it gets the node's threads, like a link's chains |
| One thread logged, prepared and named. On a busy machine it made 147 million instructions a second, only 6% more than arrive, so a lag of seconds took minutes to make up | another thread prepares and names the epoch before |

The wrong guess was that one thread had room to spare. The prototype's 0.84 cores were for epochs of 30 s, with no store and on cores of their own.

Two more were thought through, and not built:
- Helpers for a lag of a few seconds. Each must restore a checkpoint and replay plainly to its start, and so must the follower afterwards. By arithmetic the lag would then swing between 6 and 11 s, where the follower alone converges.
- Answering from the graph up to the tip, and by the query's own pass from there. That is what would free a forward query from its follower's takeover. It needs the names at the tip as that pass's frontier.

## Why the sharded link stays, and saves its results

The plan was to link an upload by a stream while its bytes arrive, and to hand a link that keeps losing workers to a stream, which loses little with each.

| the routing server's 1e11 instructions, on those 32 cores | |
|---|---|
| the sharded link, in version 0.1.0 | 47 to 52 s |
| a stream that is spread, before the changes above, beside two others | more than 350 s |
| its steps that must be done in order, in the prototype on one thread | 31 s for naming alone |

At full size the sharded link takes 224 s on 800 cores, and naming alone would take 7 to 16 minutes. With a fault every 30 s almost every such link loses two workers, so handing those to a stream would make them several times slower.
An upload at 1 Gbit/s brings five billion instructions a second, which is about what naming alone could take, and over ten times what that stream made. So the stream would end later than the upload and a sharded link.
Neither was built. That is worth another look only once a stream that is behind links billions of instructions a second.

## Two ways to lose a whole graph, found by reading

A follower takes a missing object for damage, and links its run anew. Both of these needed a task to stand still for the ten seconds that needless objects are kept.

- A task that began by adding a merge resumed its names later, from the root that it had begun with. Now it uses the last that it has reported.
- Volumes could expire while a merge read them. Now they wait for the merge, and no merge takes one that may expire.

## Under faults

The simulation's followed storm passed 1,650 seeds. In 1,500 of them it had 3,489 followers, 229 that were deposed, 9,155 stretches, 4,827 merges and 117 expiries. No bug has been planted to see that it would fail.

The fault checker's campaign against a service's follower was run twice, each time on four cores that it shared with other clusters. The first passed. **The second broke `RunIsFollowed`:** after the last restart, one length was not linked in 132 s.
A successor had adopted the run after 3 s. But from then on the nodes reported 329 times that they had lost their peers, against 3 times before, and plain requests went unanswered for 10 s. So the machine probably starved the whole cluster.
That is not proven. The log also has followers' tasks that were placed on another node than their stream's, where they can only fail.

## Starvation was not the machine's fault

That guess was wrong. The campaign failed again, and this time its logs were read job by job. With two campaigns on five cores of a busy machine it then failed in both of two runs.

| cause | evidence | change |
|---|---|---|
| A job that nobody awaited was `background`, which on a busy node waits 24 s for each turn. So 20 s could be kept only while the run had readers | jobs that link a few thousand instructions took 15 to 112 s | a job for under a quarter of an epoch is a `lookup` |
| A node whose timers are late hands its tasks to standbys, where a follower's can only fail, after waiting its turn there too | 4 to 8 such failures in each run | the job knows no other worker |
| A quiet run's news waited up to 10 s for more, which is half of the limit | by reading | under a 64th of an epoch goes at once |
| **The catalog gave the service a new run,** which was linked from its start and had no readers. A manifest stays behind if the cleaner enters the next length first. Once its own length had expired, it was taken for a fork | a new stream began 0.5 s after the first save that followed an expiry. That cause is inferred, and a test shows that it has this effect | such a manifest is no fork, and a fork is logged |
| The list of followers then had several rows for one claim, in any order | by reading | only the furthest is shown |
| A starved follower fell behind the kept past, and began again. A second time would have paused it for half an hour | once | none but the above. A job that fails because its length has expired is now simply followed by the next |

| longest wait for a length, of a limit of 20 s | runs |
|---|---|
| before | 37.6 and 51.3 s; and 59 and 132 s in the two failures that began this |
| with these changes, all together | 2.4, 3.1, 3.9, 4.5, 6.9 and 7.4 s |
| an hour later, with the changes of the next section too | 3.3, 7.2, 7.4, 9.9, 12.8 and **20.3 s, which broke the limit** |

These are wall times on a machine with a load of about 200. The changes were not timed one by one.
The new tests fail without the pinning, and without the mended fork. The simulation's still passes if small jobs are `background`, so only the campaign guards that change.

**The checker had a fault of its own.** Its watcher drew a node at random for each attempt, also the paused one, and doubled its patience each time: 2, 4, 8 and 16 s. All that counted against the follower, and was 6 s of the wait of 7.4 s in the second row.
In a model with a cluster that always takes over in 5 s, that alone fails 3% of the campaigns whose pause lasts 30 s, and 13% at 90 s. The watcher now stays with a node until that fails. The limit, the load and the faults are the same.

A busy service that nobody asks about still gives way to queries for as long as they fill its node. Promoting every late job was considered, but twenty followers would then take twenty cores from an overloaded cluster.

Three more changes came from the same reading:
- The first query replaced a background job that had not *called* for 4 s. An epoch takes about that long, so it often killed a healthy task with its replay and its names. Now CPU time counts as a sign of life.
- A job that worked through a long backlog sank to the level of the cold queries that its lag had caused. Now it keeps its level.
- A successor began with an epoch of half its backlog, up to 2^31 instructions, and published nothing meanwhile. Now its first has 2^29.

### Where it still fails

The wait of 20.3 s came between two faults. Plain requests to two nodes went unanswered for 15 s, and the follower's job took 23 s. It was preempted for its memory once, as were most jobs that took over 5 s.
A follower's lookup stands behind every earlier one, so letting it go first is the next thing to try.

Three campaigns on three cores, which compilers shared, all broke the limit, with waits of 68 to 129 s. There the whole cluster had collapsed, and listing the followers took up to 33 s by itself.
But it showed a livelock: every node lost its lease of 2 s about every ten seconds, sooner than a job could end. One stream changed hands over ten times at one tip.
So a follower that has not moved the tip yet now goes on for up to a minute without its lease, and the fenced write picks the winner. A longer lease would have slowed every real takeover. That change has no test, and that load was not tried again.

Another check found that a follower which the run's start overtook twice was paused for half an hour, as if its graph were damaged. It now just begins again.

## The second measurement

[The benchmarks](earlier-documents/benchmarks-in-detail.md#runs-that-grow) have the commands and the figures. There was time for one run of each, and not for three pairs.

**A takeover** fell from 26.5 to 10.9 s. The short first epoch should account for some of that, but there were also eight services in place of twenty.

**Cores.** The follower's task took 1.04 and merges 0.03, which leaves 0.14 for the nodes' own work. The graphs had 22 bytes for 1,000 instructions. Even so, the followers linked only 88% of what arrived while nobody asked, and were up to 11.5 s behind when the questions began.

**From an output to its answer** is missed, and the cause is not isolated. Of 16 outputs, 4 were saved within 4 s and 12 after 9 to 18 s, though the recorder saves every 3 s. The answers took another 12 to 35 s.
So writing to the store was slow for recorders and followers alike. The disk lost 55 GB of its room in that run, and its processors waited 125 s for their host, against 5 s in the next.
With three services, in `incident`, a forward query on routing waited 5 to 13 s, under faults. A run with four services on a quiet host would tell the machine from the code.

**The burst's narrow p99 is four times the old version's,** at a fifth of the size for which the target was set. The slowest are the six forward queries on routing, at 5.2, 5.8, 7.9, 8.6, 11.7 and 13.4 s. Each cost about 0.01 core-seconds, so that is all waiting.
A length must be logged, named, written and indexed in turn, which for 3 s of routing is over 3 s of work, and a follower that needs a whole core makes up a takeover only slowly.
The old version answered four of those six in under 0.3 s, from summaries, and the others in 2.6 and 3.4 s. Its lengths came only at checkpoints, so they were up to 7.7 s old. What a fault costs it should grow with the run, and a follower's wait should not.
Its recorder failed after the burst, with status 2 and for an unknown reason, so its answers went unchecked.

Two cures were considered, and neither was built:
- The query's own passes, whenever they should beat the follower. That is 3 s at this size, but about 100 core-seconds for each query, and no gain at 1e11.
- The graph up to the tip, and the query's own pass from there. This is still the right one.

Catching up works at this size: three runs of 1.8e10 were recorded in 21 s, and linked 32 s later. Whether a follower that is minutes behind now catches up *beside cold queries* was not measured.

## A follower's lookup goes first

The job of 23 s that [broke the limit](#where-it-still-fails) had a few thousand instructions to link. Its node had one core, and so four places for lookups.

| cause | the change | evidence |
|---|---|---|
| Its lookup stood behind every earlier one, and any of those could suspend it and take its memory | it goes before all other lookups | In the one campaign whose timeline was read, each job of the service then began within 1.1 s |
| A node keeps five idle executors for each core, and ended the oldest. That was always the follower's, which is used only every few seconds. Short of memory it ended the largest, which a busy follower's is | a follower's goes last. That holds for the count only while followers have under half of them | In that timeline, every job of the service began in a new executor |

| longest wait for a length, of a limit of 20 s | runs |
|---|---|
| before: two campaigns on five cores, at a load of 200 | 3.3, 7.2, 7.4, 9.9, 12.8 and 20.3 s |
| the first change alone: one campaign on three cores, at a load of 150 or more | 5.4 and 7.9 s |
| both: two campaigns on five cores, at a load of up to 500 | 4.7, 5.1, 5.1, 5.8, 7.5 and 9.2 s |
| both: two campaigns on **two** cores, at a load of up to 630 | **76 and 89 s.** Both clusters collapsed: listing the followers took up to 34 s by itself. They were stopped after nine minutes |

Each change has a unit test. The campaign's limit, load and seed are the same. Nothing here helps a cluster whose etcd or store stands still for most of the 20 s.

A starved machine also failed the test of a damaged graph once: its first answer after the damage was right, but was called linked. Those nodes keep no log, so the cause is inferred. A query that is begun again or taken over
waits for the graph that its first attempt has had made anew. The test now accepts that, but only if the store has the new objects. It also no longer takes a lapsed lease for a follower that is done.

## Findings from two attempts

The scheduler lets a second attempt at a task go on from the byte that its client has taken. But a merge and a stretch name objects of their own attempt, and a stretch also tells its CPU time.
So a merged volume's description of over 2 MiB could have halves of two attempts. And a stretch that was run again with another length would shift the next one's text.

By reading, neither could give a wrong answer. Each attempt stores all its objects before it says anything, every block is checked against its hash, and a merged volume must list its inputs' segments.
But a folder's name that was cut in two would have looked like a missing object, and the whole run would have been linked again.
Each such finding now carries its hash, so none of that reasoning is needed. A bad one ends the follower, and its successor goes on from the tip. Sending each as one part would not have mended the shift.

## Where the seconds go

A build that logged each step followed one routing server in `incident`, for 1e10 instructions on two nodes of three cores. The machine was busy, and the build had no link-time optimisation. So these are CPU times, and on the high side.

| one length of 3 s, which is 4.2e8 instructions | thread | CPU seconds |
|---|---|---|
| starting the job, and opening the length | | under 0.05 |
| logging and sealing | the follower's own | 1.8 |
| preparing and naming | a second | 0.4 |
| writing | a third | 0.3 |
| indexing | a fourth | 0.4, rising to 0.8 |
| waiting for the store | | 0.1 of wall time |

**So a length is linked about 3 s after its save at best,** which is the old version's whole p99. And the logging thread is busy for 60% of the time, so each second that it stands still takes another 1.5 s to make up.
On that machine it got about 0.6 of a core or less, never caught up, and forward queries waited 15 to 50 s with no fault. Helpers come only at 46 s of lag.
That would explain the answers' 12 to 35 s among eight services, whose followers linked only 88% of what arrived. What slowed them there, and their recorders' saves, was not reproduced: here the saves came every 3 s.

| needless wait | the change | before | after |
|---|---|---|---|
| The first query ends a `background` job. That named, wrote and indexed its last epoch before the next job logged. So did every job after its minute | what is not named yet stays in the executor, for the next job | no logging for 1.9 and 2.5 s | 0.1 and 0.7 s |
| Adding a merge first named an epoch on the logging thread | it is named beside the next logging | 0.6 to 0.9 s for each merge | 0.01 s |
| While nobody asked, a length waited for the next, since it is under 2^29 instructions | from 2^28 it is logged at once | up to 1.8 s more for the first query | by arithmetic, none |
| From 15 s of lag each epoch was held back, though queries were waiting for just that one | from 31 s | one epoch's logging, about 2 s | by arithmetic, none |

The first two rows are wall times of single events. The queries' own waits could not be compared, since the machine's load changed by four times between the runs.

Tried or weighed, and left:
- **Halving each length,** so that its first half is indexed while the second is logged. That would save 0.6 s. But logging cost 5.5 ns an instruction in place of 4.4, all threads 10.4 in place of 6.9, and the graph was 30% larger. Catching up would have been far slower.
- **Helpers from 15 s of lag.** A stretch lies between two checkpoints, which are 7.7 s apart, so by arithmetic the lag would stay near 20 s.
- **The query's own passes once the backlog is long.** The longest waits are of queries that come just as a follower is lost, when its backlog still looks short.

By the same figures, a query that meets the loss of its follower still waits about 10 s: 2.5 for the lease, 2 for the restore, 4 for the backlog and 1.5 for its last epoch. Only a pass of its own from the tip would spare it that.

## The third measurement

`363c7e0` and `ab978506` ran three times in turn on 32 cores. **No run reached its burst,** so what the changes above gain there is not known.

    contrail-bench incident --seed 71908 --instructions 3e10 --guests routing,redis,sqlite --calm 15 --timeout 90

Each ended with `redis-1 does not grow`, in both versions. The burst waits until every run has saved 93% of its size, and Redis's graph stood at 86% each time. So that run had very likely ended, at 2.6e10 of the 4e10 that were asked for.
Its traffic is sized at 22,000 instructions a request. That fits a run of 2e9, and a long one seems to need about 14,000. The length itself was not printed, so this is inferred.
The other benchmarks' runs of Redis are then a third shorter than stated too, alike for each version. The mistake was to try the command only at 3e8, where the estimate errs the other way.

| before the burst | `363c7e0` | `ab978506` |
|---|---|---|
| recorded after, s | 39, 39, 35 | 39, 48, 61 |
| the cluster was idle after, s | 47, 46, 41 | 94, 112, 138 |
| the machine's cores waited for their host in the whole turn, s | 56, 120, 69 | 21, 310, 1028 |

The last turn also had one run of `growing --seed 71908 --services 3 --instructions 1.2e10 --only-following --timeout 60`. Following took 1.03 cores for each server, and the longest lag was 4.3 s.
Six outputs were saved after 0.7 to 4.5 s, and answered after 7.6, 5.7, 6.8, 9.2, 7.8 and 6.3 s. Cold queries checked those answers. A killed follower cost 7.4 s.
Both the code and the number of servers differ from the run that took 23 to 36 s, so neither can be given the gain.

## Why Redis ended early

The guess was right. Redis's timers take about 7.5e8 instructions in the six hours, however few requests there are. The estimate of 22,000 had spread those over the requests of a run of 2e9. A request itself takes 13,700.

| asked for, with seed 5 | 2e9 | 1e10 | 4e10 | 7e10 | 1e11 |
|---|---|---|---|---|---|
| recorded before | 2.02e9 | 7.06e9 | 2.56e10 | 4.44e10 | 6.31e10 |
| recorded now | 2.04e9 | 1.01e10 | 4.00e10 | 7.00e10 | 1.00e11 |

Every benchmark now refuses a generated run that is over a tenth short. The earlier ones were not repeated.

## The fourth measurement

[The benchmarks](earlier-documents/benchmarks-in-detail.md#an-incident-on-growing-runs) have the command and the main figures. The first run of `363c7e0` had a busy host: its cores waited 199 s, against 5 to 17 s in the others. That run also has its worst narrow p99.

| seconds, for seeds 82201 to 82203 | `363c7e0` | `5ecbfc6c` |
|---|---|---|
| backward median | 4.5, 0.43, 0.60 | 0.16, 0.16, 0.14 |
| a window: median | 15.3, 1.1, 18.3 | 0.82, 0.63, 0.97 |
| a channel: median | 8.3, 2.8, 22.8 | 2.1, 11.8, 11.1 |
| all-to-all | 5.8, 78, 27 | 2.9, 20, 1.3 |
| core-seconds for a narrow query | 19, 14, 20 | 0.09, 0.12, 0.11 |

The narrow p99 is no longer four times the old version's, but **that is not the followers' gain.** The old version's rose, since its slowest is now always a forward query on Redis, which costs it over 100 core-seconds. Today's is about where it was.
It is always a forward query on routing. These are all of those, as the second of arrival and the wait. A node is killed at 15 s and 75 s, and paused at 45 s.

| seed | today | `363c7e0`, for the same queries |
|---|---|---|
| 82201 | 2: 6.0, 5: 3.0, 16: 5.5, 19: 3.5, 22: 0.3, 28: 4.4, 31: 6.5 | under 0.4, but 9.1 for the last |
| 82202 | 0: 4.4, 4: 2.8, 12: 12.8, 15: 12.6, 59: 16.1 | at most 0.6 |
| 82203 | 2: 5.0, 6: 1.0, 12: 12.1, 31: 11.5, 36: 12.0 | 2.9 for the first, and then under 0.2 |

Each cost at most half a core-second, so that is nearly all waiting. The waits across a kill are near the 10 s that were estimated above. But with the third seed they were as long 20 s later, so a follower that has fallen behind seems to stay there.
Nothing was changed for this. A shorter lease would save a second or two of twelve, and cause more false takeovers. Using a query's own passes sooner would take cores from the follower. The cure is still a pass from the tip.

### Two pairs at 5e10

The old version's answers had gone unchecked, since it cannot read the generated recordings. Now the reference program checks them. The same command ran with `--instructions 5e10 --timeout 150`, and seeds from 82301.
**The machine's time ran out in the third pair:** `363c7e0` had ended its burst but not its checks, and `8608cba0` did not run. The host was busier too, and the cores waited 34 to 155 s for it.

| | `363c7e0` | `8608cba0` |
|---|---|---|
| narrow median, s | 7.9, 0.82, 1.8 | 0.33, 0.18 |
| narrow p99, s | 20.3, 14.7, 15.2 | 20.3, 13.3 |
| backward p99, s | 19.7, 14.5, 15.2 | 1.75, 1.24 |
| forward median, s | 10.6, 2.0, 0.23 | 7.7, 1.6 |
| all-to-all, s | stopped at 150, each time | 27, 46 |
| core-seconds during the burst | 3,828, 3,120, 1,815 | 573, 751 |
| recording and catching up, s | 99, 83, 69 | 188, 189 |
| answers checked, of those given | 49/49, 49/49, 0/49 | 50/50, 50/50 |

`contrail recordings` was asked every 3 s how many seconds routing's follower was behind, from when it had caught up with the rush:

| seed | before any fault | after the kill | after the pause | after the next kill |
|---|---|---|---|---|
| 82301 | 7 rising to 15 | 8 to 13 | 12 rising to 24 | |
| 82302 | 5 to 10 | 6 to 13 | 3 rising to 15 | 15 rising to 24 |

**So takeovers are not the main cause,** as had been thought. The lag reaches 10 to 15 s with no fault, and it grew most while an all-to-all query ran. The forward queries' waits match it.
The follower seems to have too little speed to spare beside other work. No profile shows whether it lacks the processor or waits for the store.

## Faults that outrun a starved cluster

The test of a small `incident` kills one of three nodes every 12 s, until its last query has ended. It passed four runs in which its processes were stalled, two of them beside 50 busy loops on four cores.
It failed when three fault campaigns shared those cores. SQLite's follower then began at instruction 0 on node after node, and the queries' own passes did not end either. So the faults went on.
When it was stopped, after 67 faults, 16 of its 20 queries had lost six coordinators in a row and been given up, as the promises allow.

Ending the faults after the tenth was written, and a second reader refused it: a system that answers only once faults cease would then pass. Excusing just that error would be as strict, and was not built. So the test is unchanged, and can fail on such a machine.
