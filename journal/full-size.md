# The full size

One true recording of the routing server, 3e12 instructions long, queried on 99 workers of 8 cores. No checked answer was wrong.
The figures come from `bench/trials`, a driver at `b36f428`. [real-machines.md](real-machines.md) has the smaller runs.

The machines were virtual (AMD EPYC, 4 GiB a core, 2 ms for a round trip) and talked through tunnels that use their own cores. Beside
the workers were 30 storage hosts and 3 for etcd and the monitors, with 2 cores each, and the client's. Of 100 workers one did not start
in time, so **there were 792 cores and not 800.** The commit is `4147d51` unless another is named. Each figure is from one run.

## The recording

| | |
|---|---|
| instructions | 3,000,044,736,274, with 721 checkpoints |
| inputs, outputs | 1.04 billion (36.7 GB), 513 million (61.5 GB) |
| stored, one copy | 62.8 GiB |
| recording it straight into the store (`932653e`) | 35.5 minutes, or 1.41e9 instructions a second |
| from the end of the upload to the first answer | the first query's own 31.8 s, on a cluster that is there already |

Nothing is prepared after an upload. We added the workers only 38 minutes later, and they took 5 minutes to arrive and start, so
by the clock the first answer over the whole run came after 44 minutes.

## One query at a time

![The waits at full size](plots/full-size.svg)

| seconds (to the first result) | target | wait | answer | core-seconds |
|---|---|---|---|---|
| **cold, backward:** the nodes' first query | 60 | **31.8** | 320 B | 12,100 |
| the same, after emptying their caches | 60 | **24.2** | | 9,600 |
| the same, with one worker paused, the coordinator killed and a worker destroyed, 6 to 12 s in | 1.5 times | **24.9** | the same digest | 9,700 |
| **cold, forward** | 60 | **26.2** (18.4) | 23 KiB | 11,300 |
| cold, a report | 60 | 26.8 (25.6) | 368 MiB | 9,700 |
| **warm, narrow:** six queries | 5 | **0.42 to 1.28** | up to 29 KiB | 1 to 5 |
| warm, a report | 20 | **4.5** (3.2) | 368 MiB | 34 |
| warm, forward from 128 inputs to 20,000 outputs | | 40.0 | 1.8 MiB | 530 |
| cold, under `index`, from one output to 38 million inputs at both ends of the run | an hour | **95.1** | 95 MiB | 35,900 |
| the same to all inputs | an hour | **never ended** | | |
| a window, beside other queries | 300 | **stopped at 272,** with 1.7 of its 2.8 GiB | | |
| all-to-all, cold, beside those two | an hour | stopped at 292 (124), with 1.8 GiB | | |

The `index` query that never ended and the slow window were faults of ours, told [here](answer-delivery.md) and
[here](overlapped-hops.md). By the time that they were fixed we had only **256 cores:**

| seconds (to the first result), on 256 cores | commit | wait | answer | core-seconds |
|---|---|---|---|---|
| cold, under `index`, from one output to all inputs, [in waves](waves.md) | `922e85e` with `34c3381` | **284** (276) | one row of 2.8 GiB | 40,800, with some other work |
| a cold window | `19bd4a8` | **120** (26) | 2.8 GiB | 3,700 |
| cold, backward | `19bd4a8` | **44.1** | the same digest | 9,400 |
| straight after it, a report, for which the last 3% of the run were cold | `19bd4a8` | 11.8 (10.2) | the same digest | 600 |
| then all-to-all | `19bd4a8` | **stopped at 170, with no row** | | 5,500 |

## Ten at once

With empty caches and 784 cores, ten queries came in the same second: eight narrow ones under `data`, one under `copy`, and the window.
That is two replays of the whole run. None was refused. The narrow ones took **40.1 to 44.4 s**, and the window was stopped at 150 s.
The design's burst, 50 queries on up to three recordings, was not run at this size.

## Where the time goes

| the cold query of 24.2 s | seconds | | core-seconds |
|---|---|---|---|
| until half of the run is replayed | 12.4 | logging | 5,750 |
| from there to nine tenths | 4.6 | restoring, and plain replay up to a cut | 1,880 |
| the last tenth | 7.1 | sealing | 1,580 |
| the pass, and the answer | 0.1 | all else | 410 |

The cores are full only from the 7th second to the 17th. Before that they wait for the store, which gives 42 GB in the first 5 s and 73 GB
in all. In the last 4 s fewer than 5% of them work: to help a late epoch, a core must first read a checkpoint and replay up to a cut.
Starting each replay as soon as its own bytes are there gained nothing in [simulation](saturated-store.md). So halving the wait needs
fewer bytes before the first instruction, more checkpoints to cut at, and cheaper logging. Summaries take 195 GiB under `data` and 877 GiB under `index`, and a narrow
query sends 1 to 17 MiB between nodes. The fullest node held 21.4 of its 27 GiB. No node took the busy store for a lost one.

A warm query's 0.43 s are 0.06 for admission, and then a chain of 900 epochs that takes only 0.1 s of CPU. The rest is presumably
the network, at each change of node. Sending a small frontier straight to the epoch that last wrote it would spare most of those.

## Checks

Each two answers were compared wherever their sources and sinks overlap. There was no difference.

- **Planted incidents:** all four. One crosses 97% of the run.
- **The oracle,** on spans of 5e10 instructions: 84 million pairs of all-to-all at the start, 31 million of the window, and 34 million of
  the report's 80 million at the run's end. Under `index` it can follow only 256 inputs at once: six such passes, of up to 5e10
  instructions and all reaching the end, confirm just 407 pairs.
- **Other cuts:** backward, forward and the report kept their digests when cut at every 3,888,888,888th instruction.
- **Forward against backward:** 83,448 pairs that the report shares with the query from 128 inputs.

## The misses

- **The window and the whole `index` query have not finished on 800 cores,** only on 256.
- **All-to-all** was not run to its end. On 792 cores it gave 11 MB a second, and 1.9 GB for the first 4% of its sinks. By extrapolation
  it would pass 10 GB, and so end with that error, after some 17 minutes. On 256 cores **it changed coordinator twice with nothing broken,**
  and its pruning pass, which had crossed 365 epochs in 33 s, later slowed to one a second, with 314 to go. We do not know why.
- **The query from 128 inputs took 40 s, warm.** It makes two passes, and one of them carries most of the heap.
- **A follow-up that reaches beyond the last query's span is not warm.** On 48 cores, 1% more of the run cost 4 to 6 s.
- **A reader on another node than the coordinator** gets its text uncompacted between the two. That is probably why the report
  took 11.2 s when its coordinator was a node of two cores.
