# Where the time goes in the cold burst at full size

## The questions for a large cluster

These were written before any machine was started. One machine cannot answer them: the recording does not fit its disk, and it has neither 100 workers nor a network between them.

1. How far is the cold burst on 800 cores from the least time that those cores could need?
2. In each phase of its slowest narrow query, when have half, nine tenths and all of the workers finished? What do the machines do until then, and why are the last ones last?
3. Does scheduling by series, which is being built on 32 cores, hold on 100 workers? Both versions run on the same machines.
4. What breaks when all three recordings have the full size, and not only one?
5. Where does a link's time go, once it goes in waves?

The workers are held only for the timed runs. The recordings are made beforehand, on the store's machines alone.

## The answer

**At full size the burst waits for the store, and the first reworked scheduler did not help.** The workers were idle for half of the time, while the store sent seven to nine times the size of the recordings.
Every series is now logged once, but it is read many times. A narrow query's reads wait among all the others. The new linker did not finish.

| on 800 cores | the limit | `87d7841e`, before | `8a0e7c9e`, with series, hubs and waves |
|---|--:|--:|--:|
| the burst: the typical narrow query | about 2 s | 14.1 s | 14.1 s |
| the burst: the slowest 1% of narrow queries, which is one of 29 | 18 s | **over 120 s** | **over 120 s** |
| narrow queries that passed 120 s; all 50 | | 1; 12 | 3; 18 |
| bytes that the store sent | 104 GB | 717 GB | 920 GB |
| the workers' cores: computing tasks | | 31% | 27% |
| the node, the gateway and the network | | 14% | 13% |
| waiting for a disk | | 0% | 0% |
| taken by the virtual machines' hosts | | 9% | 8% |
| idle | | 46% | 52% |
| the store's 16 hosts: mean and greatest share of their cores | | 70%; 88% | 73%; 94% |
| one cold report, with nothing beside it | 18 s | not run | 72 s |
| a link | 27 s, by its CPU | not run | stopped at 240 s |

Each figure is from one run. `third-full-size.md` has 46 s for that report and 250 s for a link, with three and a half times the storage hosts. So those two do not compare with these.

**How the limit was counted.** The slowest narrow query is a report, which needs the whole run logged. With today's logger that took 12,200 core-seconds, or 15 s of 800 cores. Reading its 93 GB once takes 14 s at the 6.5 GB/s that this store gave at most, and can overlap with that.
A scout needs 3 s first, to find that the flow is dense. We assume that the pass hides behind the replays. A plain replay of the run would take 5 s, which no design that replays can beat. The typical narrow query costs about 2 core-seconds, one after another.

## How it was measured

`scripts/full-size` at `dbde7812` has the scripts. There were 100 workers of 8 cores, 32 GiB and 23 GiB of disk, 2 ms apart, through tunnels that use their own cores. Both builds lacked link-time optimisation.
The store was SeaweedFS with one copy, on 16 hosts of 2 cores, with a gateway on each worker. Every machine's counters were read twice a second.

    contrail generate routing --instructions 3e12 --seed 90417 --upload day          # 63 minutes; 98 GB
    contrail-bench mix --cluster client.toml --uploaded routing=day,sqlite=sqlite,mixer=mixer --burst --seed 90431 --timeout 120

`sqlite` and `mixer` had 3e11 instructions, as in the third design's run. The seeds are that run's too, so they are not fresh. Every 30 s a worker was killed, paused or cut off for 15 s.
The faults were timed from the command's start, and the first query came about 43 s later, so four of the five fell within each burst. Graphs were deleted and caches emptied between the runs.

31 queries ended in both versions, 21 of them with rows, and all had the same digest. The other answers, the lone report's among them, were not checked. The machines cost 378 core-hours, and the workers were held for 22 minutes.

## The phases

Times are seconds from the query's submission. A worker has finished a phase when its last task of that phase has ended. The shares are of all cores of the phase's workers, up to the 90%.

| `8a0e7c9e` | workers | begins | half | 90% | last | computing | node, gateway, network | disk | stolen | idle | what they wait for |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **the report alone:** scout | 1 | 0.2 | | | 3.0 | | | | | | nothing: it computes for 2.4 s |
| replay | 100 | 3.0 | 39.3 | 41.8 | 44.5 | 39% | 9% | 0% | 7% | 45% | the store, at first; no task, after second 35 |
| pass | 99 | 23.1 | 66.7 | 68.7 | 69.2 | 21% | 4% | 0% | 3% | 72% | the worker before them in the chain |
| merge, and the last byte | 1 | 69.3 | | | 72.3 | | | | | | |
| **the report in the burst:** scout | 1 | 0.0 | | | 7.5 | | | | | | it computes for 1.7 s, and is blocked for 5.7 |
| replay | 100 | 0.0 | never | never | never | 26% | 13% | 0% | 8% | 52% | the store |
| pass | 7 | 35.7 | never | never | never | | | | | | the replays |
| **the same at `87d7841e`:** scout | 1 | 0.0 | | | 13.6 | | | | | | it computes for 1.2 s, and is blocked for 12.3 |
| replay | 100 | 0.0 | 113.5 | 113.5 | 119.1 | 32% | 14% | 0% | 9% | 45% | the store |
| pass | 96 | 61.8 | never | never | never | | | | | | the replays |

In the burst a row covers the whole series' replays, and the machines' work for other queries too. The counters do not say what an idle core waits for. That column rests on the traces' blocked time, and on the store's rate and load at the same moments.

**The report alone has three parts, and none is a long tail.**

- For its first 12 s of replays the cores are under a quarter busy, while the store sends 5 to 6 GB/s. It sent 165 GB in all, for a span of 93.
- The replays' tail, from the 90% to the last worker, is 2.7 s. The last worker had 12% more instructions than the median one. The next five had about its work and its speed, but their tasks were blocked for 8 to 41% longer.
- For the last 25 s one core of the 800 works. The pass has 925 hops of 46 ms, and 802 of them come after the last replay. It changes workers 894 times, although each worker was meant to have one stretch of the run.

**In the burst, narrow queries wait for bytes.** Their scouts computed for 292 s in all, and ran for 945. One query's two scouts computed for 2.9 s, and were blocked for 28 s of its 35.
From second 80 to 150 the workers spent 11 to 21% of their cores on tasks, while the store sent 6 GB/s and its busiest host was at 99%.

| the replays of `8a0e7c9e` in the burst | times logged | summaries | core-seconds |
|---|--:|--:|--:|
| `routing`, `data` | 1.00 | 13,421 | 17,300 |
| `routing`, `index` | 0.01 | 1,053 | 1,200 |
| `sqlite`, `data` and `copy` | 1.03 and 1.01 | 5,628 | 5,300 |
| `mixer`, `data` and `index` | 1.01 and 0.97 | 5,146 | 6,100 |

Nothing was evicted, and only 14% of the replays' time was withdrawn or preempted. But a third of it, 9,900 core-seconds, went on reaching the start of an epoch. The same series has 3,290 summaries when it is alone.
Four queries on `mixer` under `index` took about 25 s before, and over 120 s now. [The next entry](reads-in-a-burst.md) looks for who read the bytes.

## The link

It had prepared all epochs after 45 s. With no fault, it then began to keep its results in the store, and wrote 60 GB by second 88. From there on its 128 joins read 7 GB/s and computed nothing, until requests passed their time limit.
A second attempt did the same. The first attempt's trace was deleted with it. [The entry on waves](waves.md#at-full-size) has the analysis.

## What stands in the way

The machines mostly waited, so the cure is in how they coordinate, and not in a quicker logger. In order:

1. Read each part of a recording once for a series, and let narrow queries' reads go first.
2. Let a pass visit each worker once, and begin while the replays run. That is 25 s of the lone report's 72.
3. Let a link's joins fetch by the worker, and not by the epoch.

## Wrong guesses, and what was not answered

- We expected that logging each series once would bring the burst near its limit, since on 32 cores the waste was in CPU. There the store is in the page cache, and costs nothing to read again.
- We sized the store for reading each recording about once, which 5 GB/s does in 20 s. A larger one would have hidden much of this. The third design's burst had 56 hosts, and its narrow median was 6.8 s.
- Just after the second burst, one storage host ran out of memory under the load and stood still, and with one copy no query could start. It was restarted with `GOMEMLIMIT`. It had been at 100% of its cores for the burst's last minute, and for about as long in the first burst.
- Question 4 was not run. The burst with one full-size recording was already past the limit.
- In a rehearsal, 29% of the workers' CPU was in the kernel. On one machine it is 15%, mostly for clearing new pages, and no caller has over 2%. We changed nothing.
