# The figures in detail, up to `6e255ce5`

[The manual](../../docs/internals/benchmarks.md) has the current ones. This is its page as it stood while 0.4.0 was being finished, with each figure's build and the comparisons with older versions.

The main job is one query, from its submission to its complete answer. Its number is the p99 wait at a fixed load while machines fail.
[The guide to `contrail-bench`](../../crates/verify/bench/README.md) says how to run each benchmark, and how its answers are checked.
No checked answer was wrong.

**Unless a section says otherwise, its figures were measured on a release before 0.4.0, when replies did not yet wait for a write to the store.** That wait [slows quick queries, and lowers the full load](../store-then-reply.md#what-it-costs).
Each section says which version it measured, and "now" or "today" means that version.

## On 32 cores

These are from a virtual machine with 32 cores (AMD EPYC) and 125 GiB that ran nothing else. A run of 1e11 instructions gives each core nearly the work that it has at full size.
**In the two sections after the cold burst, Redis's runs [were shorter](../followers.md#why-redis-ended-early) than the other guests':** about 7.1e9 and 4.4e10 instructions, alike for each version.

### The cold burst

Fifty queries come in a minute, on three recordings with nothing prepared. Every 30 s one of the four nodes is killed or paused for 15 s.

    contrail-bench mix --burst --seed SEED --instructions 1e11 --guests routing,sqlite,redis --storage-size 30GiB --fault-every 30 --timeout 100

0.3.0 and `42664e7c`, which is 0.4.0, ran in turn on three fresh seeds, and each made its own recordings. Each cell has 0.3.0's figure first. A query was stopped after 100 s.

| | seed 10521 | 10522 | 10523 | target |
|---|---|---|---|---|
| slowest narrow query, s | over 100; **76** | 100; **68** | 97; **38** | 45: **missed** on two seeds |
| narrow median, s | 8.2; 6.2 | 6.4; 6.1 | 4.4; 2.9 | no worse: met |
| narrow queries that were stopped | 10; 0 | 0; 0 | 0; 0 | |
| all that were stopped, of 50 | 27; 11 | 14; 12 | 15; 12 | none in 300 s: **not measured** |
| refused | 0; 2 | 0; 0 | 0; 0 | none: **missed** on one seed |
| most times that 0.4.0 logged a series | 1.29 | 1.39 | 1.32 | 1.5: met until the limit |
| its answers that summaries on one machine checked | 18 of 37 | 10 of 38 | 7 of 38 | |
| answers that both versions gave, and those that were equal | 21; 21 | 35; 35 | 35; 31 | |
| core-seconds spent waiting for the host | 623; 6 | 6; 95 | 66; 21 | |

The host was busy during 0.3.0's first run. The four answers that differed were about Redis, which each version builds with its own kit, so their runs differ. That is the likely cause, and was not confirmed.
An earlier build took over 80, 57 and 68 s on other seeds. [The journal](../waste-in-a-burst.md) says where the time goes.

### Against the first version

Such a burst at **1e10 instructions,** with `e3cf586` and `d27997ed` three times in turn, on a new seed. Each version made its own recordings of the same runs.

    contrail-bench mix --burst --seed 61908 --instructions 1e10 --guests routing,sqlite,redis --storage-size 30GiB --fault-every 30 --timeout 120

| | `e3cf586` | now |
|---|---|---|
| narrow median, s | 2.3, 3.1, 4.1 | 0.31, 0.08, 0.21 |
| narrow p99, s | 45, 41, 42 | 8.5, 3.7, 5.8 |
| the longest wait, s | over 120 | 51, 24, 24 |
| of the 50 queries, those that were stopped; refused | 8, 3, 9; 3, 4, 4 | none |
| core-seconds | 2,925, 2,744, 3,726 | 1,428, 1,167, 1,188 |

The oracle checked the answers to 45 of the queries, and summaries the other five. The first version has no graphs, followers, flows, `why` or `explain`, so it cannot run their benchmarks. [The journal](../against-the-first-version.md) has each class.

### The linked mix

Three hundred queries come in 90 s, on three linked recordings and empty caches, with the same faults. **The runs have 7e10 instructions,** since the disk would not hold them at 1e11.
`159b0ff1` and 0.1.0 ran three times in turn, on a new seed. Each figure is the median, and the worst is in brackets. 0.1.0's worst run had a busy host.

    contrail-bench mix --linked --seed 51908 --instructions 7e10 --guests routing,redis,sqlite --policies data --queries 300 --rate 200 --storage-size 30GiB --fault-every 30 --timeout 150

| | 0.1.0 | now | ratio | target |
|---|---|---|---|---|
| narrow median, ms | 142 (299) | 52 (53) | 0.37 | |
| narrow p99, s | 5.7 (15.6) | 1.33 (1.33) | 0.23 | 1.5 s: met at this size |
| a window: median, s | 1.9 (6.2) | 0.85 (0.87) | 0.45 | |
| a channel: median, s | 2.9 (9.7) | 0.60 (0.62) | 0.20 | |
| all-to-all: median, s | 17 (51) | 6.8 (7.0) | 0.41 | |
| the longest wait, s | 100 (149) | 11.9 (13.4) | 0.12 | |
| refused | 1 (11) | none | | |
| core-seconds for all queries | 1,754 (1,880) | 668 (704) | 0.38 | |
| the three links beforehand, s | 83 (99) | 92 (97) | **1.11** | |
| the same, core-seconds | 1,561 (1,714) | 1,722 (1,748) | **1.10** | |

0.1.0's summaries checked 260 answers, every narrow one among them. The other 40 were the same in both versions. The narrow p99 is a report, which is computed on one core. [The journal](../linked-mix.md) has every run, and the traces.

### Linking and linked queries

`99719e45` and 0.1.0 ran three times in turn, each on a fresh cluster of four nodes with empty caches. **The run has only 3e10 instructions.** Each figure is the median, and the worst is in brackets.
All 108 answers of each run were checked, by planted incidents or by 0.1.0's cold queries.

    contrail-bench linked --seed 80108 --instructions 3e10 --guests routing --queries 100 --ask narrow,reports,window,all-to-all

| | 0.1.0 | now | ratio | target |
|---|---|---|---|---|
| narrow median, ms | 77 (82) | 54 (62) | 0.71 | |
| narrow p99, with reports, s | 1.94 (2.01) | 1.05 (1.08) | 0.54 | 0.1: **missed** |
| a report of 30 MB, s | 0.83 (0.88) | 0.47 (0.47) | 0.56 | |
| a report of 258 MB, s | 1.77 (1.81) | 1.05 (1.29) | 0.59 | |
| MB sent for those two | 5.2; 49 | 0.55; 3.9 | 0.11; 0.08 | 0.02: **missed** |
| a window, s | 0.68 (0.80) | 1.02 (1.12) | **1.50** | 0.25: **missed, and slower** |
| all-to-all, s | 9.0 (9.0) | 5.7 (6.9) | 0.63 | 0.33: **missed** |
| the same, core-seconds | 99 (100) | 47 (53) | 0.48 | |
| a link, s | 18.8 (19.5) | 23.3 (31.2) | **1.24** | |
| the same, CPU seconds of the machine | 388 (407) | 454 (552) | 1.17 | 1.25: met at the median |
| its graph, MiB | 586 | 769 | 1.31 | |

[The journal](../linked-at-1e11.md) has every run, the profiles, and an earlier build's figures at 1e11.

| further target | |
|---|---|
| the graph is at most 1.2 times its recording | met: 0.46 for `routing` at 1e10, and at most 0.9 for six other sparse guests |
| the narrow p99 is at most 0.02 of 0.1.0's cold wait | **missed:** about 0.07, for the earlier build at 1e11 |
| a small answer reads at most twice as much at 1e11 as at 1e10 | met at the median, with 0.97 times; **missed** at the p99, with 9 times. One run |
| the narrow wait at 1e11, with 30 ms added to each request to the store | the median goes from 40 to 170 ms, and the p99 from 1.1 to 1.5 s. One run |
| the page shows the start of any answer within 1 s | not measured |

Other guests were [measured only by CPU time](../edges-in-query-order.md), at 1e10. The forward p99 is 2 to 16 times less than 0.1.0's for five of them, and **twice as much for `duktape`.**

### `why`, `explain` and searches

On one machine, for the routing server at 1e11 instructions. `d27997ed` and 0.1.0 ran three times in turn, and gave the same answers. Each figure is the median, and the worst is in brackets.
[The journal](../timing-the-questions.md) has the questions and every run.

| seconds | 0.1.0 | now | ratio | target |
|---|---|---|---|---|
| the link beforehand, under `table` | 29 (35) | 56 (58) | **1.95** | |
| `why` | 35 (39) | 16.0 (16.6) | 0.46 | 0.2: **missed** |
| `explain` | 11.5 (12.1) | 6.1 (6.2) | 0.53 | 0.2: **missed** |
| a plain search | 1.03 (1.26) | 1.47 (1.51) | **1.42** | |
| the first search for a whole word, against that plain one | | 4.7 (6.2) | **4.6** | |
| a later one | | 1.10 (1.39) | **1.07** | 0.2: **missed** |

### First questions

With `contrail query` and nothing prepared, at 1.35e11 instructions but for the last two rows, which had 1e11. [The journal](../scouts.md#measurements) has every run, and `contrail-bench first` asks such questions.

| | seconds | core-seconds | at `363c7e0` |
|---|---|---|---|
| a random output of routing: median of 15; the most | 2.5; 6.2 | 6; 79 | 5.0 to 7.4 s and 119 to 196, for three early ones |
| a record that `sqlite` keeps moving | 7.9 to 10.1 | 83 to 105 | 18 s and 552 |
| the same in `compactor` | 6.5 to 8.1 | 131 to 168 | 34 s and 1,050 |
| five early inputs of `sqlite` | 0.7 to 6.2 | 1 to 131 | |
| a late report of routing, whose flow is dense, in three runs | 17.0 to 20.3 | 447 to 531 | 18.1 to 20.6 s and 496 to 594 |

The report gave the same bytes in both versions, and the moving records their planted answers. The other answers were not checked.
A dense flow should cost 0.85 of the CPU time that it did, and its median is 0.95: **missed.**

### The cost of a replay

These are ratios of CPU time for the routing server, on a build from before 0.1.0. Its replay, logging and sealing cost the same today, and Duktape's about a tenth less.

| ratio | target | measured |
|---|---|---|
| plain replay / a native build | at most 2.5 | 1.26 |
| recording / plain replay | at most 1.25 | 1.07; 1.11 for a live run |
| a cold narrow query / plain replay | at most 4 | 5.5 to 5.9 |
| the same for Duktape | at most 8 | 8.8 |
| the same under `index` | at most 12 | 18.1 |
| a link / a cold narrow query | at most 2 | 1.29 |

Logging is about two thirds of a cold query's CPU, and sealing a quarter.

### Dense guests

One cold query on one machine of 32 cores, at 1e10 instructions and without scouts. Each figure is the median of three runs, which alternated with 0.1.0's, and the worst is in brackets.

| query | 0.1.0 | now | target |
|---|---|---|---|
| `learner`, backward: summaries | 14.8 GB | 0.69 GB | a fifteenth |
| the same: core-seconds | 758 (957) | 109 (122) | a third |
| `learner`, a window: seconds | 15.8 (19.8) | 2.9 (3.6) | a quarter |
| `routing`, backward: core-seconds | 52 (60) | 54 (60) | at most 5% more |
| `sqlite`, backward: core-seconds | 67 (75) | 74 (76) | at most 5% more: **missed** |
| `routing` under `index`, backward: core-seconds | 175 (191) | 177 (209) by summaries; 114 (128) by blocks | 0.7: **met only by blocks,** which so short a run does not choose |
| a window on `blowup`; on `classifier`: seconds | | 7.9 (8.3); 8.7 (9.3) | |

The chain of a pass over [blocks](../../docs/internals/blocks.md), in nanoseconds for each instruction, while the other cores make blocks. One nanosecond is 50 minutes at full size. `walker` and `scatter` ran for 5e9 instructions.

| guest | backward | forward | target |
|---|---|---|---|
| `learner` | 0.08 | | 0.9 |
| `routing` under `index` | 0.32 (0.36) | 0.55 | 0.1 backward: **missed** |
| `blowup` | | 0.47 (0.53) | 0.9 |
| `chains` under `index` | | 0.63 (0.68) | 0.9 |
| `walker` under `index` | 1.3 | 1.2 (1.3) | 0.9: **missed** |
| `classifier` | | 1.5 (1.6) | 0.9: **missed** |
| `scatter` | 1.4 (1.5) | 1.2 (1.3) | 1.2: **missed** |

Each answer agreed with 0.1.0's, the oracle's or another method's, but for `scatter` forward, where the oracle was stopped.

Where a flow has a [hub](../../docs/internals/hubs.md), it makes no blocks. These chains are **single runs** at 3e9 instructions or less, in CPU time on one thread of a busy machine. The targets are 0.06 ns forward and 0.6 backward.

| guest | backward | forward |
|---|---|---|
| `sqlite` under `index` | 0.15, with no hub | 0.04 |
| `duktape` under `index` | 0.09 | 0.02 |
| `walker` under `index` | 0.10 | 0.07: **missed** |
| `classifier` | 0.08 | 0.02 |

Ten queries under `index` on `sqlite` at 1e11, each with 256 sources, took 679 core-seconds together on one engine. [The journal](../hubs.md#measurements) has the other guests.

### Runs that grow

**This section and the next were measured before followers had their present threads.** [The journal](../live-answers.md#one-questions-way) has later single runs on a busy machine.

At `beb699a6`, and **one run,** so there is no range. The recorders and the store shared the machine, whose disk holds eight services and not twenty. [The journal](../followers.md#the-second-measurement) has the details.

    contrail-bench growing --seed 80136 --services 8 --instructions 1.6e10 --only-following --against-whole --timeout 60

| eight routing servers | | target | |
|---|---|---|---|
| cores to follow each | 1.21 | 1.2 | missed |
| from an output to an answer about it | 23 to 36 s | 15 s | missed |
| from a killed follower to the next tip | 10.9 s | 20 s | met |
| forward queries; explanations, over those on a graph that was linked whole | 1.07; 1.78 | 2 | met |

With **three** servers, one run of `ab978506` met the first three targets: 1.03 cores each, 5.7 to 9.2 s to an answer, and 7.4 s after a kill. Its six answers were checked.

### An incident on growing runs

Fifty queries come in a minute, under `table`, each about the newest length of one of three growing runs. Every 30 s one of the four nodes is killed or paused. **The runs have 3e10 instructions** when the burst begins, and the targets are for 1e11.
`5ecbfc6c` and 0.1.0 ran three times in turn, both with `link_on_upload`. Each pair had a new seed, from 82201 on, and every run is shown.

    contrail-bench incident --seed 82201 --instructions 3e10 --guests routing,redis,sqlite --calm 15 --storage-size 30GiB --timeout 120

| | 0.1.0 | now | target |
|---|---|---|---|
| narrow median, s | 1.9, 0.54, 0.86 | 0.24, 0.26, 0.27 | |
| narrow p99, which is the longest of 38, s | 22.3, 9.8, 14.5 | 6.5, **16.1,** 12.1 | a twentieth: **missed,** with no clear gain |
| backward p99, s | 14.4, 7.1, 11.8 | 1.3, 0.95, 1.05 | |
| forward median, s | 0.42, 3.0, 2.9 | **3.1, 3.6,** 2.0 | |
| the longest wait, s | 55, 78, 31 | 11, 20, 12 | 60: met at this size |
| refused | none | none | met |
| core-seconds during the burst | 1,529, 1,596, 1,529 | 289, 474, 276 | |
| cores for the three runs while nobody asks | 2.5, 2.2, 2.2 | **3.0, 3.1, 3.1** | |
| recording the runs at full speed and catching up, s | 44, 42, 41 | **92, 94, 89** | |

Summaries on one machine checked all 150 of today's answers, and none of 0.1.0's. The narrow p99 is a forward query that waits for the routing server's follower. [The journal](../followers.md#the-fourth-measurement) has those waits.

Two later runs of `45c431a0` alone, with seeds 90601 and 90602, had narrow p99s of 5.2 and 3.4 s, against a target of 5. Their forward medians were 1.6 and 1.8 s, which **miss** the target of 1.2. Only 22 of their 100 answers were checked.

**At 5e10** there are [only two pairs](../followers.md#two-pairs-at-5e10), of `8608cba0` and 0.1.0, with every answer checked. The narrow p99 was 20.3 and 13.3 s, against 20.3 and 14.7. The longest wait was 27 and 46 s, against over 150.

## The scheduler

0.1.0's figures here are from earlier runs on the same kind of machine, but for those on a hundred workers.

**Overload,** on three nodes of two cores, in three rounds ([every one](../overload-measured.md)). `contrail-bench overload` has such cases.

| case | full load, a second | at 0.1.0 | accepted queries are not slowed |
|---|---|---|---|
| tiny linked queries, at 0.3.0 | 635 to 672 | 110 | met |
| tiny and wide ones mixed | 52 to 57 | 11 to 18 | met, barely |
| cold narrow ones | 1.9 to 2.3 | 1.7 to 2.0 | met |
| linked ones of five core-seconds, with their answers unchecked | 0.8 to 1.0 | not measured | **missed:** 1.3 to 2.1 times |
| reads of an on-demand answer | 1.2 to 1.5 | 0.4 to 0.7 | met; but an earlier run, with another answer and dearer refusals, had 2.3 times |
| a wide query beside too many narrow ones | | | met: 1.8 times its wait alone, of 2.5 |
| a second user beside a hog, and beside a flood | | | met |

**Coordination.** The rows for [a hundred workers](../hundred-workers.md) have one run each, and the simulation has one seed.

| | 0.1.0 | now | target |
|---|---|---|---|
| tiny linked queries: the full load, as above | | six times | four times: met |
| their wait on an idle cluster | 52 ms | 23 to 26 ms | a quarter: **missed** |
| a warm pass on a hundred workers | 2.6 s | 1.8 to 2.1 s | half: **missed** |
| fifty at once | 25.7 s | 3.5 s | twice the time of one: met, barely |
| a link there | 81 s | 43 s | a quarter: **missed** |
| a cold query there | 28 s | 41 s, and not measured since its fix | |
| 50 queries on 5,000 simulated nodes, against one alone | | median 1.05; 90% 1.8; longest 2.7 | 1.3: **missed** |

## The store

A recording of the routing server at 1e11 instructions takes 2.24 GB, where 0.3.0's format took 3.14. At the full size that is 64 GB in place of 98, **by extrapolation.**
On a busy machine, 14 first questions then read a tenth fewer bytes, and took 5% more CPU time. [The journal](../cheaper-restores.md) has the details.

    contrail generate routing --instructions 1e11 --seed 5 --checkpoint-every 1e9 --out rec

The table's first two rows are from three alternating pairs of `contrail-bench overload tiny --rounds 1 --seconds 5 --instructions 1e9`, which gives Ceph two cores. [The journal](../cost-of-the-store.md) says what limits them.

| | 0.3.0 | now | target |
|---|---|---|---|
| tiny queries a second | 733 to 821 | 314 to 429 | a fifth fewer: **missed** |
| their median at half of that load | 20 to 22 ms | 95 to 112 ms | 25 ms more: **missed** |
| the longest wait when a storage host is killed, or frozen, in two runs each | | 0.24 s; 3.1 s | |
| a rebuild of 16,000 recordings, 300 live runs and 20,000 queries (`scripts/measure-rebuild`) | | not measured | 60 s |

### Hundreds of services

This is **one run of 100 s,** of this release on the 32 quiet cores, where the targets are for 20 minutes. The last row and the earlier figures are from a busy machine.
The journal has the details of [the services](../quiet-services.md) and of [the catalog](../node-index.md#measured).

    contrail-bench fleet --seed 62001 --top-rate 3 --seconds 100 --idle 10 --busy 2

| 300 small services and two busy ones, on four nodes | measured | target | |
|---|---|---|---|
| idle: etcd's requests a second | 280, where it was 3,534 | 300 | met |
| idle: the nodes' cores | 0.38, where it was 1.7 | 1 | met |
| at 19 requests a second, with a fault every 30 s: the lag from a save to its graph, p99 | 0.34 s | 5 s | met, in a run too short to show that it stays level |
| the lag from a request to its save, p99 | 7.8 s | | |
| the store's cores; etcd's | 7.0; 2.4 | | |
| a search of all that ends 15 s ago: the median of five, and the longest | 0.82 s; 7.6 s | 3 s | met only at the median |
| the same up to the present, of six. Three were incomplete, and said so | 12.6 s; 14.1 s | 3 s | **missed** |
| a name, a page of a list or a page of a search among 15,000 recordings, over the same among 1,500 | 0.6 to 1.2 | 1.5 | met, with all but 150 of them copied into etcd |

## Services

The flows are from `d27997ed`, on the 32 quiet cores, and Redis [from `12a98ba1`, or with pipelines `41cc3602`](../bugs/0.2.0/costs.md), on a host with other tenants. [The journal](../timing-the-questions.md#a-flow-against-its-parts) has every run. Each flow's origin was checked.

| | measured | target | |
|---|---|---|---|
| a flow across three linked services, over the sum of its parts: on folders | 1.31, 1.34, 1.34 at the median, which is 0.7 s; at worst 1.51 | 2 | met |
| the same on a cluster, where a third run gave no figures | 0.79, 0.79, which is 1.1 s; at worst 0.95 | 2 | met |
| a recorded Redis, as a part of its native rate | 72%, 70%, 69%; a million requests take 57 MiB | 60% | met |
| the same with pipelines of 16 | 28%, 27%, 30% | 60% | **missed** |
| a recorded Flask service, likewise | 45% over 6 s; 36%, 22%, 17% over 2 s | 40% | **missed** in the short runs |
| a recorded axum service, whose native rival has two threads | 24%; 25%, 20%, 32% | 50% | **missed** |

The last two rows are from `guests/kit/examples/freight/benchmark` at `621fbb3b`, on six cores of a busy machine, so they are only rough.

So are these times of [gdb's stub](../gdb.md#how-long-it-takes), on the routing server at 1e11 instructions. It reached five points in 0.7 to 2.8 s, against a target of 3 s.
Three searches back to a watchpoint took 0.2 to 2.8 s, and one from the run's end took 5 s, which **misses** that target.

## Watches

Three runs of `scripts/measure-watches`, on three nodes of a busy machine, with 500, 5,300 and 5,400 outputs a second. Each lasted two minutes, with no fault. [The journal](../watches.md#measured) has the rest.

| | measured | target | |
|---|---|---|---|
| from a leak to its alert, with one watch or a hundred | 0.9 to 1.8 s at the median; at worst 2.1 | 5 s | met |
| the nodes' CPU time with a hundred watches on a run, over that with one | 1.30, 1.04, 0.96 | 2 | met |
| the same with one watch, over that with none | 1.8, 2.2, 2.3 | | |

## Retention

One run of 2,000 checkpoints in 19 minutes, on two nodes of a busy machine, of which a tenth is kept. The guest's own memory is constant. Each figure is the worst of a fifth of the run, and may grow by 1.3 times.

    contrail-bench retention --guests chains --instructions 4e9 --intervals 2000 --speed 0.025 --nodes 2

| | early | late | late / early |
|---|---|---|---|
| the recording, in MB | 9.7 | 9.7 | 0.99 |
| its graph, in MB | 6.2 | 5.0 | 0.81 |
| objects in the store | 1,873 | 1,853 | 0.99 |
| the recorder's memory, in MB | 16.9 | 17.9 | 1.06 |
| the nodes' memory, in MB | 155 | 223 | 1.44: **missed** |
| etcd's marks, of which it keeps 8,192 | 433 | 995 | 2.3: **missed** until then |
| its other keys | 122 | 156 | 1.28 |

What grows in the nodes is [caches that are still filling](../retention-in-the-manifest.md#what-grows-in-a-node), each up to a bound. A query's wait did not grow. Shorter runs, and the routing server, [missed more](../retention-in-the-manifest.md#what-has-been-measured).

## The full size

The routing server at 3e12 instructions: six hours, 1.6 billion events, 2,795 checkpoints and 98 GB. The policy is `data` unless a row names another. **Of the twelve rows, one is met, one is met at a smaller size, and one by half. Seven are missed, and two were not measured.**
Each figure is from one run unless it is a range, on builds from `23efd0bf` to `d335afa9`. [The journal](../third-full-size.md) has every run, and says where the time goes.

The workers were virtual machines of 8 cores, 32 GiB and 23 GiB of disk, each with a gateway. Beside them were 56 to 68 storage hosts and 3 hosts for etcd and the monitors, of 2 cores each.
They were 2 ms apart, through tunnels that use their own cores, and such machines differ in speed by up to twice. A *fault* kills, pauses or cuts off a worker for 15 s.

**This release has had [one run](../where-the-time-goes.md) at that size,** at `8a0e7c9e`, with a store of only 16 hosts, which was its limit. In the cold burst the narrow median was 14 s, and 3 of the 29 narrow queries passed 120 s, as did 15 of the 21 others.
A dense first question alone took 72 s, and a link was stopped after 240 s. All three targets are **missed.** The tables are from the earlier builds.

The causes were then mended, and [tried once at a tenth of the size](../rehearsing-the-full-size.md): 3e11 instructions on 80 cores, at `b9de6e02`. The burst's narrow median was 2.2 s and its slowest narrow query 46 s, but 5 of the 50 passed 100 s. Its answers were not checked.
A link under faults took 137 s, and all-to-all did not reach its last row in 80 s.

| with nothing prepared | cores | measured | target | | answers checked by |
|---|--:|---|---|---|---|
| a first backward question: median of 15 random outputs | 64 | 3.0 s and 5 core-seconds; at most 6.1 s and 17. Outputs with an old source can take over 15 s | 12 s; 30 core-seconds | met | the graph, all 15; three planted incidents beside them |
| a first question with a dense flow: a report of 386 MB | 800 | 46 s and 14,200 core-seconds; 46 s too with its coordinator killed | 25 s | **missed** | the graph |
| 50 queries in a minute under all policies, with a fault every 30 s † | 800 | narrow median 6.8 s. Of 29 narrow ones, 28 ended within 56 s, and a report passed 90 s. So did 9 of the 21 others. None was refused | median 12 s; p99 60 s | met; **missed** | graphs, 32 of the 40 that ended |
| a link, to a graph of 57 GB | 800 | 250 s and 21,200 core-seconds | 75 s | **missed** | the next table's checks; three planted incidents |
| one output under `index` | 800 | stopped with 19% crossed in two minutes: 10 to 11 minutes, **by extrapolation** | 5 minutes | **missed** | no answer |
| a narrow query on any other guest | | see [dense guests](#dense-guests) for extrapolations | an hour | not measured | |

† Only a part of that burst is about the full-size recording. The rest asks about `sqlite` and `mixer` at 3e11.

| linked, on 64 cores with empty caches | measured | target | | answers checked by |
|---|---|---|---|---|
| the mix at 200 a minute, with a fault every 30 s | narrow median 0.22 s, and p99 7.7 s. The 22 reports took 2.4 to 7.9 s, and the other 128 at most 1.2 s. Of 50 wide queries 39 were refused, and 5 passed 60 s | narrow p99 1.5 s | **missed** | summaries, those 128; the oracle on spans, a sample |
| a window, with 1.7 to 2.1 GB of text | 15 to 19 s, and 380 to 480 core-seconds | 10 s | **missed** | scouts, but only two rows |
| all-to-all | stopped after 5 minutes and one needless takeover, with 18 GB of text and a sixth of its sinks: 20 to 30 minutes, **by extrapolation** | 5 minutes | **missed** | the oracle, its first 687,413 rows |

| scaled down | cores | measured | target | | answers checked by |
|---|--:|---|---|---|---|
| 50 first backward questions at once, on 50 recordings of **5e10** | 256 | all accepted, in three runs; median 18 to 21 s, and the longest 30 to 38 s. Four of the recordings had a graph | all accepted | met at this size | summaries and the oracle on spans, a sample |
| 50 queries in a minute under `table`, on a run of **4.4e11** that still grows | 64 | narrow p99 13 s with a fault every 30 s, and 10 to 13 s with none; 29 s while the store took in new hosts. Following took about 1.5 cores, and 11 GB | 3 s; 1.5 s with no fault | **missed** | summaries, 66 narrow ones of two runs; the oracle on spans, 18 |
| **47** services linked as they run, for four minutes, while two storage hosts were lost | 64 | mostly 0.95 cores each, and up to 1.5. The median lag stayed near 12 s, but the longest grew to 52 s. A question about each one's newest output took 12 s at the median, and three passed 40 s | 300 on 400 cores | not measured: the cores suffice **by extrapolation,** but the lag was not shown to level off | scouts, 26; the oracle on spans, 14 |
