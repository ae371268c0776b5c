# The third design at full size

## The questions for a large cluster

No figure at 3e12 instructions came from the third design, and one machine cannot give one: the recording and its graph do not fit its disk, and it has neither 100 workers nor round trips of 2 ms.
[A tenth of the size](second-full-size.md#what-only-100-workers-showed) has hidden faults before. These questions were written before any machine was started.

| question | workers' cores |
|---|--:|
| Does a first backward question cost 30 core-seconds and 12 s, when its maps and its heap are those of 3e12 instructions? | 64 |
| Does a dense first question end in 25 s, now that scouts try it first? Did the rules against [slivers of epochs](hundred-workers.md#the-second-run) work? | 800 |
| Has the cold burst a narrow median of 12 s and a p99 of 60 s, while a worker is killed, paused or cut off every 30 s? | 800 |
| Does a link take 75 s? Where does its time go, and does it survive its coordinator? | 800 |
| Does one output under `index` end in 5 minutes? | 800 |
| Has the linked mix a narrow p99 of 1.5 s at 200 a minute? Does a window take 10 s, and does all-to-all end at all? | 64 |
| Are 50 first questions on 50 recordings all accepted? The recordings are shorter, since 50 true ones need 900 storage hosts. | 64; 256 if those refuse any |
| Do 48 services stay linked on 64 cores, which is the share of 300 on 400? | 64 |
| Has an incident on a growing run a narrow p99 of 3 s? The run is as long as a follower can link while the true recording is made. | 64 |

[benchmarks.md](earlier-documents/benchmarks-in-detail.md#the-full-size) has the machines and the verdicts. The mixes ran as `contrail-bench mix --cluster --uploaded`. The rest ran from a script that calls `contrail submit` and
`contrail results`, and hashes the text, since `first`, `growing` and `incident` cannot use a given cluster. Core-seconds are the nodes' and their executors', by their metrics, and leave out gateways and tunnels.

The machines were held for two hours, and 800 cores for 17 minutes of those: 680 core-hours in all.

## The recording

    contrail generate routing --instructions 3e12 --seed 90417 --upload day --incidents incidents

That took 66 minutes, for 3,000,044,715,428 instructions. It has **98 GB, where we had planned for 67:** there are now 2,795 checkpoints and not 721, and write maps.
We saw that only after 50 minutes, and added twelve storage hosts to the 56 while it ran. They had their copies within five minutes, and the upload went on.

## On 800 cores (`c9d94103`)

| | seconds | core-seconds | [the second design](second-full-size.md#the-figures) |
|---|---|---|---|
| a planted incident that crosses most of the run, by scouts | 7.6 | 34, of which the query had 8 | 30 s; 14,000 |
| a report, cold | 46.1 | 14,200 | 30 s for any narrow query |
| the same, warm, beside the link that it had earned | 25.1 | 35 for the query | 5 s for a small answer |
| the same, cold, with its coordinator killed after about 20 s | 46.2 | 12,300 | |
| a link from cold | 250 | 21,200 | 224 s; 27,600 |
| 78 outputs in one warm pass; 50 inputs | 12.5; 13.8 | 10; 17 | |
| a window from warm summaries, beside four small links | stopped at 90, halfway through its forward pass | | |
| one output under `index` | 9% crossed after 66, and 19% after 122 | 7,100 by then | 7% after 115 s |

**The report waits for its pass.** A scout finds the flow dense in 3 s, and replays end at 28 s. The pass then has 816 hops of 29 ms, one after another, which alone take 24 s.
It crosses 3,923 epochs. One visit to each worker would be 100 hops. The killed coordinator cost nothing, because replays went on without it, and the pass had hardly begun.

**The link is serial for two thirds of its time,** and uses a tenth of the cores on average:

| stage | tasks | from, to (s) | |
|---|--:|---|---|
| replay | 1,177 | 0, 23 | |
| mark transfers | 781 | 26, 80 | a chain, at 70 ms a hop |
| name transfers | 31 | 81, 129 | a chain |
| write segment | 3,929 | 92, 141 | follows that chain |
| name families | 1 | 141, 207 | one core |
| sort entries; write bucket | 1,024; 259 | 207, 224, 249 | both wait for over two thirds of their time |

From a run of 1e10 we had extrapolated 10 s and the hops, 6 s, and 25 to 30 s for the three serial stages. They took 54, 48 and 66. Without them the link would take about 80 s.

**Under `index`** the query replayed for 5 s on all cores, found that its summaries would not fit, and streamed blocks on 13 workers. Its chain crossed 5e9 instructions a second, or 0.2 ns each. Its own estimate was 650 s in all.
We stopped it, since 87 workers stood idle.

### The cold burst

    contrail-bench mix --uploaded routing=day,sqlite=sqlite,mixer=mixer --burst --seed 90431 --timeout 90

A worker was killed at 12 s, one paused at 42 s and one cut off at 72 s. A kill of a coordinator was planned for 102 s, but no query shows a second attempt. The nodes spent 50,600 core-seconds, or half of what they had.

| | queries | passed 90 s | median (s) | longest that ended |
|---|--:|--:|--:|--:|
| backward | 12 | 0 | 2.3 | 18 |
| backward, of a flow that slept | 5 | 0 | 9.0 | 23 |
| forward | 11 | 0 | 2.6 | 56 |
| a report | 1 | 1 | | |
| windows | 7 | 2 | 68 | 72 |
| channels; all-to-all | 3; 1 | 2; 1 | | 62 |
| under `index` | 10 | 4 | 26 | 29 |

In the burst routing's series had **23,000 epochs, against 3,900 alone.** One query's trace has 2,466 evictions and 317 plans. We did not find what cuts them at the time. [It was memory](cold-burst.md#what-cut-a-series-into-23000-epochs).

## On 64 cores (`d335afa9`)

Caches were emptied before each single query, and before the mix.

| | seconds | core-seconds |
|---|---|---|
| first backward questions, from anywhere in the run | 1.8, 2.9, 3.0, 3.0, 3.1, 3.9, 5.2, 6.1 | 3 to 17 |
| from its last 5% | 1.6, 2.3, 2.5, 2.9, 3.2, 3.5, 4.0 | 3 to 8 |
| two planted incidents, by scouts | 3.9, 7.1 | 7, 12 |
| three planted incidents, linked | 0.26, 0.41, 0.47 | about 1 |
| the report, linked | 3.7 | 5 |
| three windows, linked | 14.9, 18.6, 19.3 | 375, 448, 480 |

The first questions were asked with `--cold`, since the graph was there by then. A window reads 11 to 16 GB of graph, and its parts wait for over half of their time. Its first row comes after 8 to 10 s.

    contrail-bench mix --uploaded routing=day --policies data --queries 200 --rate 200 --seed 90432 --timeout 60

| one worker killed, and one paused | queries | refused | passed 60 s | median (s) | longest |
|---|--:|--:|--:|--:|--:|
| backward | 78 | 0 | 0 | 0.20 | 0.41 |
| forward | 50 | 0 | 0 | 0.22 | 1.19 |
| reports | 22 | 0 | 0 | 4.8 | 7.9 |
| windows | 30 | 27 | 3 | | |
| channels | 16 | 10 | 0 | 16 | 54 |
| all-to-all | 4 | 2 | 2 | | |

Forward queries set the second design's p99 of 23 s, and are cured. Reports set it now: each is 386 MB of text, and all went to one client of eight cores. Thirty windows a minute would need 220 cores, so refusing most is right.
But **the three accepted windows did not end in 60 s,** where one alone takes 19.

The same 200 at 600 a minute on 792 cores, beside the query under `index` and with a limit of 20 s: narrow median 0.39 s, reports 15 s, 30 refused and 15 stopped. We ran that for its answers, and its client was probably the limit.

### All-to-all

It has still not ended at this size. After 300 s it had given 17.8 GB of text, and reached an output between the 80 and the 100 millionth, of 514 million.

- **At 77 s another node took it over, with no fault.** Its coordinator was busy but alive, and no log says why its claim lapsed. The second attempt began at the first row, and the reader got nothing for 80 s.
  Two queries of the mixes were taken from live nodes too. [The likely causes](busy-coordinators.md) were found later.
- That attempt had spent 8,600 core-seconds in 220 s. So the whole would take about 50,000, and 100 GB of text.
- Its parts lasted up to 137 s. In the first attempt they outgrew their memory and preempted each other, some after 40 core-seconds.

## Scaled down

### Fifty recordings (`23efd0bf`)

Each had 5e10 instructions, its own seed, and 4.2e9 between checkpoints. We took that for the full size's spacing, which is now a quarter of it. So these scouts were dearer than true ones.

| cores | refused, of 50 | median (s) | longest | core-seconds: median query; all nodes |
|--:|---|---|---|---|
| 64 | 16, 15, 16 | 28, 27, 19 | 47, 51, 32 | 13 to 16; 1,700 to 2,900 |
| 256 | 0, 0, 0 | 21, 18, 18 | 38, 30, 35 | 15 to 20; 6,600 to 8,400 |

The runs on 64 cores had left four recordings linked. On 256, over half of the CPU went to restores: a few queries raced summaries at once, cut twelve intervals into hundreds of epochs, and cost up to 920 core-seconds each.
`ebe1f201` races less. This row was not run again.

### An incident on a growing run

A recorder was fed as fast as its follower went, which was 3.2 times the design's rate, on 5.7 cores. So a follower would need nearly two hours for a full-size backlog. From 4.3e11 on, the run grew at the design's rate.
The 50 queries have the mix's shares, and five ask about the very newest output. In every run none was refused, and all-to-all was stopped at 60 s.

| seconds: median, longest | `23efd0bf` | the same; follower's node killed, and later cut off | `ebe1f201`, while the store moved copies | `ebe1f201`, empty caches |
|---|---|---|---|---|
| 15 backward | 0.32, 0.80 | 0.27, 0.41 | 0.32, 0.51 | 0.34, 0.80 |
| 5 of the newest output | 3.2, 8.1 | 4.5, 6.4 | 16, 25 | 2.5, 4.6 |
| 13 forward | 4.2, 11.9 | 4.8, 13.2 | 3.0, 28.5 | 3.5, 5.6 |
| 5 reports | 5.1, 12.8 | 4.2, 7.4 | 5.6, 13.5 | 4.1, 10.4 |
| 7 windows | 6.3, 11.2 | 7.3, 11.3 | 7.9, 9.5 | 7.1, 12.5 |

A forward query costs 0.01 core-seconds, and waits for the follower to reach its length. In the third run queries waited for half a minute. No node logged a reason, and placement groups were peering just before.

### Services

Each recorder ran on a storage host, with its own seed, at the design's rate. The first run (`23efd0bf`) fell behind at 1.4 to 1.9 cores each, but six forgotten links ran beside it, so it says little.
In the second (`d335afa9`, 64 cores), two storage machines were lost by themselves, at 5 s and 125 s. The first took its recorder before that began, so there were 47 runs. Uploads waited after each loss.

| up to second | 26 | 52 | 78 | 103 | 129 | 154 | 217 |
|---|--:|--:|--:|--:|--:|--:|--:|
| recorded, in times the design's rate | 19 | 17 | 41 | 56 | 47 | 40 | 42 |
| linked | 7 | 27 | 20 | 41 | 52 | 40 | 31 |
| cores for each | 1.32 | 0.69 | 1.25 | 0.95 | 0.94 | 0.96 | 1.46 |
| median lag (s) | 6 | 0 | 9 | 12 | 12 | 13 | 11 |
| longest lag | 10 | 23 | 10 | 23 | 27 | 37 | 30 |

Each column covers 25 s, but the last 10 s, just after a round of questions whose timings were lost. In a second round each run was asked about its newest output, within 10 s:
the median was 11.7 s, 26 read the graph, 18 scouted, and 3 passed 40 s. When the recorders had ended, one run was still 52 s behind. No worker was harmed in this row.

## Checks

No answer differed.

| answers | against | how many |
|---|---|---|
| planted incidents: by scouts; by the graph | their truth | 3; 3 |
| first backward questions | the graph | 15, of which 14 have rows |
| the report: cold, warm, and with its coordinator killed | the graph | one digest |
| the cold burst under `data` and `copy` | graphs that were linked afterwards | 32, of which 19 have rows. Not those under `index`, nor two of routing under `copy` |
| the linked mix's narrow queries, but for reports | two passes over summaries, each of which selected all of one direction | 128, of which 88 have rows |
| the first two incidents' narrow queries, but for reports | the same | 66, of which 54 have rows |
| the same | the oracle, on 3e9 instructions before the output or after the input | 18, of which 13 share 625 pairs |
| the linked mix and the cold burst | the oracle, in the same way | 30, of which 20 share 619 pairs |
| all-to-all | the oracle, on the first 700,001 outputs | 687,413 rows |
| two linked windows | scouts, a random row at a time | 2. Three more passed 15 s beside a link, and 20 short ranges at once all passed 50 s |
| the services' newest outputs | scouts; the oracle, on 2e9 instructions | 26; 14, of which 12 share 717 pairs |
| fifty recordings | summaries; the oracle, on 1.5e9 instructions | 21; 14, of which 5 share 113 pairs |

## What only real machines showed

**The bundled store could not start with 56 hosts at once.** 46 daemons were up after 30 s, and from a minute later never more than nine. The leading monitor used a whole core, and over half of its commands asked for an old map:
each supervisor reads every map as JSON, to see whether a daemon was held up. Beacons then came over 15 s late, so the monitor marked daemons down, which made more maps. We gave up after 3.5 minutes and 800 maps.
With `mon_osd_report_timeout = 300`, and one host started each second, all 56 were up in about a minute. The supervisors' admission is younger than the last run at this size.

**Nor did it come back from a blackout.** At the end we killed 54 of the 66 storage hosts' processes, and started them at once, still with that timeout. After 135 s none had joined.
The leading monitor was saturated again, and supervisors' writes of its keys timed out. We think that none could finish its turn.
We killed them again, and started them two seconds apart. The monitor then had time to spare, but 160 s after the last start still none had joined, and our time was up.
So **we do not know whether that store would ever have served again.** Two hosts had been lost six and eight minutes earlier, and we had not checked that their copies were restored. [Both faults were worked on later.](crowded-store.md)

**A node once denied a chunk that existed.** A minute after the second storage machine was lost, under the services' load, one request for a live run's program got a 404. `contrail info` then said that the recording was damaged.
Half a minute later the same length opened, and the whole run replayed exactly. The node was passing over slow gateways about once a second. Its log does not say whether the store or the catalog gave the denial, and we did not find the cause.

**In the bundle, `contrail-bench` and `contrail bench` could not start `contrail`.** They looked beside the running file, which is the loader there. `e5a122fe` mends both.

One worker was lost with its machine as the link ended. We do not know whether it was taken back or ran out of memory. The seven that we looked at had no sign of the latter, and two storage machines went in the same way.

## Wrong guesses

- We sized the store by the last recording. The first run of 48 services also filled it to 70%, beside 50 other recordings. Every follower then stopped and said why, and no upload failed.
- We expected scouts to cost a dense question only their 3 s. But the recording that makes them cheap has four times the checkpoints, and the pass has over three times the hops.
- We expected 60 to 80 GB of graph, and got 57.
