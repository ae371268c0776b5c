# On real machines

Measured on up to 256 cores, with recordings of up to 1e11 instructions. [The full size](full-size.md) has a page of its own. These rounds
came before it, and before [overlapped hops](overlapped-hops.md) and the cure for [false alarms](saturated-store.md).
The drivers and their options were those at `b36f428`; [`contrail-bench mix`](../crates/verify/bench/README.md) replaces them. No checked answer was wrong.

All machines are virtual (AMD EPYC, 4 GiB a core) and talk through tunnels that use their own cores. A worker has 8 cores and a
gateway. Beside the workers were 30 storage hosts and 3 for etcd and the monitors, with 2 cores each, and the client's.

| round | commit | workers' cores | its machines |
|---|---|---|---|
| A | `8f24e8c` | 32, 128 | 1 ms for a round trip |
| B | `243554f` | 128 | the same |
| **C** | `2e74b2f` | 32, 128, 256 | 3 ms, about 50 MB/s to a client, and up to 34% of a worker's time stolen by its host |

Each round had new machines, so **a difference between rounds may be the machines' and not the code's.** Tables are from C
unless they say otherwise. A figure is from one run unless several are given.

## One query at a time

`bench/trials`, on the routing server at 1e11 instructions (5.3 GiB stored). The oracle ran on the client's machine meanwhile.

![The wait for a cold narrow query](plots/real-cold.svg)

| cold, backward | 32 cores | 128 cores | 256 cores | 128 cores, B |
|---|---|---|---|---|
| **wait, seconds** | **18.6** | **8.4** | **5.6**, 5.9, 6.3 | 5.5 |
| speed-up over 32 cores | 1 | 2.2 | 3.3 | |
| the first query, with at least half the nodes just started | 22.9 | 11.5 | 8.6 | 8.3 |
| accepted after | 0.2 | 0.3 | 0.2 | 0.2 |
| half the first restores done after | 2.6 | 1.7 | 1.6 | 1.1 |
| 90% replayed after | 15.8 | 5.6 | 3.4 | 3.9 |
| core-seconds | 470 | 596 | 638 | 382 |
| of which restoring, without unpacking | 14 | 39 | 94 | 27 |
| logging | 322 | 365 | 345 | 237 |
| sealing | 91 | 106 | 111 | 70 |
| passes and gathering | < 0.1 | < 0.1 | < 0.1 | < 0.1 |
| GiB read from the store | 3.9 | 9.2 | 10.1 | 7.8 |
| MiB sent between nodes | 0.3 | 1.0 | 1.3 | 0.7 |

In round A it took 20.2 s on 32 fresh cores, and 8.3 s and then 5.5 s on 128.

| seconds (to the first result) | answer | 32 cores | 128 cores | 256 cores |
|---|---|---|---|---|
| cold, forward | 22 KiB | 27.5 | 8.9 | 5.8, 5.1 |
| cold, under `copy` | 780 B | | | 5.8 |
| cold, a report | 351 MiB | | | 18.1 (10.6) |
| cold, a window | 34 MiB | | | 14.4 (10.0) |
| cold, under `index`, from one output to all inputs | 78 MiB | | | stopped at 45; 45.3 on 240 cores |
| warm, narrow | up to 22 KiB | 0.09 | 0.30 | 0.24 to 0.43, six queries |
| warm, a report | 351 MiB | 10.1 (2.6) | 15.1 (7.4) | 16.2 (8.8) |
| warm, forward from 128 inputs to 20,000 outputs | 446 KiB | | | 7.5 |
| warm, a window | 34 MiB | 3.6 (2.3) | 3.3 (2.0) | 4.2 (2.8) |
| warm, all-to-all | | | | stopped at 30 (17.9), with 14% of its sinks |

**Under faults.** One worker was paused, the coordinator killed and another worker destroyed, 1.3 to 3.2 s into the cold query.
It took 6.8 s against 6.3 s just before, with the same digest. In round A, on 128 cores, it took 7.3 s against 5.5 s.

**Checks.** Each complete answer shares pairs with a planted incident, with the oracle, or with a query in the other direction.
The oracle covered three spans of 5e10 instructions, one at the run's end: 29 million of the report's 94 million pairs, and
3.5 million of the window's. Under `index` it covered the last 1e10 from 256 sources, which is only 71 pairs. Each query had one
digest at every size, and the two that were also cut at every 388,888,888th instruction kept theirs.

## Under load

The oracle checked every whole answer. Each run began with empty caches, on 256 cores, and had three recordings.

    contrail-bench --cluster client.toml --patience 120 --instructions 3e10 --burst
    contrail-bench --cluster client.toml --patience 120 --instructions 1e10 --queries 1200 --rate 400     # and 1200

A fault came every 30 s and lasted for 15. At 400 a minute, workers were killed, paused, cut off and lost power; then a storage host
was paused, and a host of etcd and a monitor lost power. At 1,200 a worker lost power and another was cut off. Every worker
also coordinates. The burst had no faults.

![The slowest 1% of narrow queries](plots/real-load.svg)

| seconds: median / p99 (queries) | the burst | 400 a minute | 1,200 a minute |
|---|---|---|---|
| **narrow, cold and warm** | **0.37 / 13.34** (27) | **0.19 / 2.77** (542) | **0.25 / 4.46** (542) |
| narrow, cold | 3.96 / 13.34 (6) | 1.20 / 4.89 (20) | 1.96 / 6.33 (35) |
| narrow, warm | 0.34 / 7.42 (21) | 0.19 / 2.63 (522) | 0.24 / 2.99 (507) |
| of which warm reports | 7.42 (1) | 1.97 / 3.09 (20) | 2.82 / 4.31 (18) |
| window, cold | | 2.82 (2) | 2.97 / 5.00 (6) |
| window, warm | 5.00 / 7.43 (6) | 1.40 / 2.81 (136) | 3.33 / 9.25 (132) |
| channel, cold | 2.23 (1) | 0.75 (1) | 1.47 / 3.52 (5) |
| channel, warm | 1.03 / 3.76 (3) | 0.32 / 4.65 (81) | 0.38 / 6.89 (77) |
| all-to-all, the longest | **stopped at 120** (1) | 20.19 (4) | 42.62 (4) |
| under `index`, cold | 11.44 / 24.65 (6) | 3.48 / 7.52 (15) | 4.90 / 11.37 (19) |
| under `index`, warm | 26.21 (2) | 1.94 / 8.20 (177) | 2.52 / 8.07 (173) |
| exact repeats, of any class | 2.17 / 14.70 (7) | 0.89 / 20.04 (245) | 1.14 / 69.47 (245) |
| first result, narrow and cold | 2.60 / 9.13 | 1.12 / 3.44 | 1.91 / 5.63 |
| first result, narrow and warm | 0.29 / 3.44 | 0.15 / 1.40 | 0.19 / 2.04 |
| refused, failed | 0, **1** | 0, 0 | 0, 0 |
| core-seconds a query | 83 | 4.8 | 5.0 |
| GiB read, and sent between nodes | 33.6, 2.9 | 14.9, 11.4 | 16.9, 13.7 |

Up to 100 queries, p99 is the maximum. The same 1,200 queries had a narrow p99 of 2.48 s in round A (120 cores, 400 a minute, the
same six kinds of fault), which does not count, since 33 wide ones were refused. In round B it was 2.07 s, with none refused
and 2.4 core-seconds a query (128 cores, 1,000 a minute, no faults).

## The store

| | |
|---|---|
| recording 1e11 instructions into it, beside other uploads | 119 s (A), 124 s (B), 185 s (C) |
| the same for 4e10, with checkpoints as far apart as at full size (A) | 40.5 s, or 0.99e9 a second; 794 MiB |
| 16 workers reading at random, 16 chunks at once each | 4.1 GB/s (A), 7.1 GB/s (B): 140 and 240 MB/s a storage host |
| the fullest host, against the average | 1.2 times, in each round |
| starting it; starting a worker on a running cluster | 5 to 8 s; 1 to 2 s |

The recording that was read is small enough to be partly in the hosts' caches, so those rates may flatter.

## The misses

- **Speed-up.** Eight times the cores give 3.3 times the speed. On 256 cores, 1.6 s go on reading checkpoints, 1.8 s on replaying
  nine tenths, and 2.2 s on the last tenth. The first part does not grow with the run.
- **Wide passes get slower on more machines.** A pass is a chain, and a report's takes 26 ms for each of 339 epochs while the
  other cores idle. Under `index` it takes 90 ms an epoch, and so 34 of those 45 s.
- **All-to-all** keeps about 7 of 256 cores busy, and gives 10 to 16 MB of answer a second. The burst's one had given 1.1 GB and
  crossed 81% of its epochs when our limit of 120 s stopped it, so it went unchecked.
- **False alarms.** On 32 cores, with nothing broken, nodes took a slow store for a lost one, and two queries changed
  coordinator. One, the 27.5 s above, also changed gateway 4,106 times and read twice as much as it should.
- **Three times the load was no overload.** Nothing was refused, and the work would fill only 100 of the 256 cores, yet windows waited two
  to three times as long. A run at 1,200 a minute lasts for one minute, so it met only two faults.
- **The mix's recordings are small.** At 3e10 the oracle had not finished its wide queries under `index` after 45 minutes.
- **Recording** stayed below 1e9 instructions a second, and far below on the slow machines.
