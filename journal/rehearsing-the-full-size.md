# Rehearsing the full size, at a tenth

## The questions for a cluster

These were written before any machine was started. On one machine the store is in the page cache and there are four workers, which is why [the last changes](where-the-time-goes.md) failed only at full size.
Only one more run at that size is affordable. So we first use a tenth of its instructions, storage hosts and cores, on twenty workers.

1. Does every row of `scripts/full-size` run, on the bundled store? The last run used SeaweedFS, whose ranged reads made a link's figures useless, and which cannot be tested by a blackout.
2. In a burst with faults, how often do the workers read each recording, and how many hops has a report's pass?
3. Does a link end while workers are lost?
4. Does the store come back from a blackout, with the recording whole?

## How it was measured

There were 20 workers of 4 cores, 2 to 3 ms apart, and the bundled Ceph on 6 and then 8 hosts of 2 cores. `routing` had 3e11 instructions, and `sqlite` and `mixer` 3e10. The builds lacked link-time optimisation.
In the bursts and the links, a worker was killed, paused or cut off for 15 s in every 30. **Each figure is from one run, and no earlier release ran on these machines,** so none shows a gain by itself. The machines cost 48 core-hours.

Only the linked backward answers were checked, 28 of them, against a cold query. All were equal. The bursts' answers were not checked.

## The burst

| | the limit | `621fbb3b`, seed 311031 | `b9de6e02`, seed 90431 |
|---|--:|--:|--:|
| the typical narrow query | about 2 s | 3.5 s | 2.2 s |
| the slowest narrow query | 17 s for a report | 19.8 s, with no report of `routing` under `data` | **45.6 s,** which was such a report |
| queries that passed 100 s, of 50 | | 11 | 5 |
| of those, under `index` on `routing` | | 9 | 4 |
| times that `routing` was logged under `data` | 1 | 1.15 | 1.09 |
| bytes that the store sent | about 8 GB | 69 GB | 43 GB |
| the workers' cores: tasks | | 66% | 73% |
| node, gateway, network | | 16% | 13% |
| waiting for a disk; stolen; idle | | 0%; 6%; 13% | 0%; 4%; 10% |

**The limit** is a scout of 1.6 s and then the 1,240 core-seconds that logging the run took, on 80 cores. The second seed is that of [the last full-size burst](where-the-time-goes.md), whose workers were idle for half of the time.
Here they were busy, and the store was two thirds idle. It was also larger for its load, with a host for 10 cores in place of 50.

| seconds from the query's submission | begins | half | 90% | last | computing | node, gateway, network | stolen | idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **a report alone** (`621fbb3b`, 28.5 s): scout | 0 | | | 1.6 | | | | |
| replay | 1.6 | 21.4 | 23.3 | 24.0 | 70% | 7% | 3% | 19% |
| pass, in 41 hops | 22.2 | 25.9 | 27.2 | 27.3 | 6% | 3% | 3% | 87% |
| **the report in the burst** (`b9de6e02`, 45.6 s): scout | 0 | | | 3.6 | | | | |
| pass, in 82 hops | 11.5 | 43.1 | 43.2 | 43.2 | 75% | 16% | 6% | 3% |

No machine waited for a disk. Alone, the report is within twice the limit. The replays' tail is 0.7 s, and its last workers were about a tenth slower or longer blocked than the median one. Each replay was blocked for 3 s, on average.
The store sent 8.1 GB for a recording of 7.8, where the full size had read 165 for 93.

In the burst the report shared the cores with the other queries while workers failed, and its series cost 1,706 core-seconds. The trace cannot give its replays' phases, since it ends them all when the query that had started them ended.
**Now the machines are busy, so each needs less to do.** Sealing took 2,628 of the replays' 6,834 core-seconds, and `routing` under `index` took 4,213 without ending.

## The link

| with four faults, and nearly all summaries cached | |
|---|---|
| `621fbb3b` | Each loss made it join and tie everything again, and it failed at 133 s when it had filled the store. [That was mended.](links-under-losses.md) |
| `b9de6e02` | It ended after **137 s,** with a graph of 6.2 GiB. Its 1,770 core-seconds would take 22 s, and with the replays 38 |

| `b9de6e02`, in seconds | begins | half | 90% | last | computing | idle | |
|---|--:|--:|--:|--:|--:|--:|---|
| prepare | 0 | 9.1 | 10.8 | 12.4 | 52% | 29% | |
| join, tie and solve | 12.4 | | | 31.8 | about 40% | about 40% | one fault, and no join or tie was repeated |
| write segments | 31.8 | 52.6 | 53.7 | 53.9 | 19% | 65% | blocked for three quarters of their time, while they wrote to the store |
| sort entries | 56.9 | 71.0 | 112.9 | 114.1 | 13% | 68% | the tail repeats a lost worker's sorting |
| write buckets | 74.0 | 125.5 | 127.7 | 133.5 | 7% | 77% | 259 tasks were withdrawn or could not reach that worker |

**The index took 80 of the 137 s.** Sorted entries have no spare, and every bucket needs every worker's, so one cut-off worker stopped them all. The link also had two attempts. The store wrote 54 GB, which in four copies is twice the graph.
We did not find what the other half was. At full size the store will have seven times the hosts for ten times the bytes, so the target of 110 s is unlikely to be met.

## The linked rows

With no faults, a narrow query took 0.31 s at the median, two reports 3.1 and 3.4 s, and a window 5.3 s.

**All-to-all did not reach its last row in 80 s,** for an estimated 9.6 GB of text. The executors used about 1,300 core-seconds of 6,400. For 30 s the reader got little, since slices are computed one after another, and begin small.
From second 40 the command `contrail results` used a whole core, and the workers fell idle. Ten times the text cannot pass that core in 5 minutes. `contrail expand` reads ranges side by side, and was not timed.

`incident` ran on the given cluster at 5e8 instructions, only to try the script. The linked mix and that row's checks were stopped by our own time limits, so the mix has no figure. Allow it two minutes.

## The blackout

We killed every process of the six storage hosts, etcd and the monitors at once, just after the failed link had filled the store to 71%. The machines kept their page caches. All were ready 21 s after their start, and the whole recording then replayed exactly.
That replay took 365 s on the client's four cores, so at full size a cold report should read the recording back.

## Wrong guesses

- We sized the first store for the recording and one graph. A link needs room for about twice its graph.
- `sample` counted a process anew whenever it changed its name, as the kernel's workers do. The tables use only the names of our own programs.
