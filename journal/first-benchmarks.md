# Benchmarks of the first scheduler

A record of what was measured up to `19bd4a8`. [benchmarks.md](../docs/internals/benchmarks.md) says what is true now.

This page has the figures from one machine. [full-size.md](full-size.md) has 3e12 instructions on 792 cores,
[real-machines.md](real-machines.md) has 32 to 256 cores, and [many-nodes.md](many-nodes.md) has 1,000 processes and 5,000 simulated nodes.
[The guide to `contrail-bench`](../crates/verify/bench/README.md) describes the benchmarks. Figures that name `bench/run` or `bench/targets` come from the drivers at `b36f428`.

| at full size, on 792 real cores, with `4147d51` | seconds |
|---|---|
| cold narrow, on fresh nodes | 31.8 |
| cold narrow after that, backward and forward | 24.2, 26.2 |
| cold narrow, with three faults | 24.9 |
| warm narrow | 0.42 to 1.28 |
| a warm REPORT | 4.5 |

That run had [misses of its own](full-size.md#the-misses), among them wide queries that did not finish.

Below, the **baseline** is `v0.1.0`, commit `e3cf586d1981`, which interprets the guest. **Now** is commit `19bd4a8`, unless another is
named. Every answer behind those figures was checked, and none was wrong.

Both machines are virtual, with 32 cores, 125 GiB and Debian 12. The **quiet** one (AMD EPYC) ran nothing else. The **shared**
one (Intel Xeon) was open to other work, so its waits are rough. A figure is from one run unless several are given.

## The main job

`bench/run --seed 104 --queries 30 --rate 30`, on the quiet machine, the two versions in turn: 3 recordings of 1e10 instructions, and 4 nodes.
The seed is a fresh one. A run has 18 narrow queries, so its 99th percentile is the longest. Nothing was refused, and nothing failed.

![Waits for narrow queries](plots/waits.svg)

| three runs each | baseline | now | now, with `--fault-every 15` |
|---|---|---|---|
| **narrow, longest wait** | 36.66, 41.31, 53.93 s | **3.06, 3.27, 2.80 s** | **3.36, 3.35, 3.17 s** |
| narrow, median | 24.39, 26.70, 27.66 s | 0.21, 0.42, 0.21 s | 1.84, 2.18, 1.83 s |
| narrow and warm, median | 25.24, 28.78, 27.66 s | 0.03, 0.03, 0.03 s | |
| a cold REPORT, longest | 35.04, 34.66, 52.00 s | 3.06, 2.97, 2.63 s | |
| a warm REPORT | none was warm | 0.54, 0.70, 0.67 s | |
| a window, longest | 30.3, 27.6, 42.6 s | 0.63, 0.69, 0.67 s, all warm | |
| all-to-all, warm | 133, 128, 162 s | 5.8, 6.5, 6.3 s | |
| under `index`, longest | 84, 77, 110 s | 6.1, 6.6, 6.0 s | |
| core-seconds a query | 77.2, 78.2, 103.3 | 14.7, 15.5, 14.5 | 19.7, 20.3, 19.6 |
| peak memory | 29.9, 30.4, 29.6 GiB | 26.8, 26.9, 26.3 GiB | |

The longest narrow wait is that of a cold query. The runs with faults came last, and had four each. The baseline was not run with faults.

**Against `74eb128`, the narrow waits here are unchanged.** In turn, with this seed, its longest took 7.09 (the machine's first run), 3.56 and
3.09 s, and ours 3.16, 3.02 and 3.25 s. Core-seconds were the same too, and summaries fell from 11.4 to 6.6 GiB. With faults it was timed only
on the default seed, where its median was about 0.3 s, so a loss there is not ruled out.

## Against other ways

`bench/targets rivals --seed 21 --memory 80GiB`, on the shared machine: 1e11 instructions, and over 200 MB of guest memory.
**These figures are from `74eb128`,** and were not measured again.

![Seconds for each way of running](plots/rivals.svg)

| | seconds | CPU seconds | GiB |
|---|---|---|---|
| native build (GCC, `-O2`) | 65.1 | 65.0 | 0.27 |
| **plain replay** | 82.1 | 82.5 | 0.26 |
| **recording** | 88.1 | 172.7 | 0.74 |
| Debian's `qemu-riscv32` | 144.5 | 144.5 | 0.22 |
| DataFlowSanitizer (Clang 14), forward | 117.3 | 117.3 | 0.53 |
| **cold forward query, 32 cores** | 15.7 | 410 | 34.4 |
| the oracle, backward from 21 outputs | 1,255 | 1,097 | 3.1 |
| **the same query, cold, 32 cores** | 20.5 | 411 | 35.4 |
| **cold backward query, one core** | 318.2 | 324 | 10.5 |

The sanitizer follows one label, by its own rules, and must be told the source before the run. It takes under a third of our CPU
time, and seven times our wait. The oracle ran earlier, while the machine was much busier.

## The targets

`bench/targets --seed 21 --memory 80GiB`, on the shared machine: the routing server at 1e11 instructions, and the other guests at
1.7e10. It checked 46 answers. The load was 2 to 25 with ours, but rose to 47 around the runs of Duktape and the skew guest.
*Before* is `74eb128`, or `5b1f1dc` for the cluster, at a load of 25 to 55, so some of each difference is the machine's. Misses are in bold.

| ratio | target | now | before |
|---|---|---|---|
| plain replay / native build | ≤ 2.5 | not measured again | 1.26 |
| recording / plain replay | ≤ 1.3 | not measured again | 1.07 |
| cold narrow CPU / plain replay | ≤ 4 | **5.93** | **5.63** |
| the same, Duktape | ≤ 8 | **8.82** | **10.0**; **8.09** on the quiet machine |
| the same, under `index` | ≤ 12 | **18.1** | **21.3** |
| one core / 32 cores | ≥ 22 | not measured again | **17.7** |
| local cluster / one process | ≤ 1.25 | **1.28** | **1.37** |
| cold / warm, on the local cluster | ≥ 20 | 450, and 21.5 for a REPORT | **8.5**, and **4.6** |
| window / cold narrow | ≤ 2 | 0.37 | 0.37 |
| all-to-all / cold narrow | ≤ 10 | 3.86 | 3.49 |
| skew guest's wait / its CPU shared evenly | ≤ 1.3 | **1.56** | **1.59**; **1.53** quiet |
| a slow worker / the work shared evenly | ≤ 1.3 | 0.91 | 0.99 |
| a killed worker / none | ≤ 1.5 | 1.22 | 1.43 |
| blow-up on 8 cores / the oracle | ≤ 1 | 0.33 (48 s) | 0.30 (44 s) |
| blow-up, GiB | ≤ 16 | 11.8 | 11.0 |
| bytes sent / bytes of summaries | ≤ 0.01 | 0.00003 | 0.00003 |
| CPU for ten times the run | ≤ 11 | 8.15 | 6.64 |
| GiB a core | ≤ 4 | 1.06 | 1.12 |
| seconds to find an event by its content | ≤ 2 | 0.3 to 0.5; 1.2 through a cold node | 0.5 to 0.9; 1.6 |

The oracle's answers were kept from an earlier run on a busier machine, and so were its 147 s for the blow-up guest, of which 113 were CPU.

On the local cluster, narrow follow-ups take 0.03 to 0.05 s, where `5b1f1dc` took 2.6 s at the median, and a warm REPORT takes 0.89 s, which
meets its target only just. See [warm summaries](warm-summaries.md) and [overlapped hops](overlapped-hops.md).

## The misses

| CPU seconds | wait | all | restore | log | seal | plain replay | wait and all, at `74eb128` |
|---|---|---|---|---|---|---|---|
| cold narrow, 32 cores | 17.2 | 493 | 36 | 295 | 110 | 83 | 17.9, 500 |
| the same, twice more | 16.0, 15.7 | 456, 459 | 14, 19 | 297, 288 | 113, 103 | | |
| under `index` | 55.7 | 1,493 | 49 | 544 | 684 | 83 | 105.4, 1,693 |
| Duktape | 2.1 | 49 | 1 | 38 | 7 | 5.5 | 2.8, 56 |
| skew guest | 6.7 | 138 | 11 | 26 | 96 | | 5.4, 109 |

- **Cold CPU** is 5.5 to 5.9 plain replays, and has hardly moved. [Shorter native code](shorter-native-code.md) took a tenth off
  logging, and found no one thing that is dear. [One term for a word](word-shadow.md) and
  [sealing in buckets](sealing-in-buckets.md) had done little for it either.
- **32 cores.** At `74eb128` the query cost 3.9 plain replays on one core. Side by side, the cores logged a third slower and sealed two thirds
  slower, probably for the latency of memory. They are now 90% busy, so that slowing is still most of this miss.
- **`index`.** Its wait has nearly halved, and its backward pass is [no longer serial](overlapped-hops.md). But sealing still costs more than
  logging. [Smaller summaries](smaller-summaries.md) halved the bytes and not the CPU, and five other attempts on it were not kept.
  Summaries that outgrow memory and disk go [in waves](waves.md), at the price of some more replay.
- **Duktape** met its target at `76e5467`, with 5.81 on the quiet machine, and has not since. Logging is three quarters of its cost. Its ratio varies
  by a quarter between machines, and was not measured again on the quiet one.
- **The skew guest's** dear phase is mostly sealing, which cannot be handed over once it has begun. Its wait and its CPU both **rose by a
  quarter**. Tighter summaries cost other guests up to 12% in sealing, and the load was at its highest; we did not tell these apart. See [skew](skew.md).
- **The local cluster** took 20.5 s just after the upload, against 16.0 s for one process. After a restart it took 19.0 s, which would meet the
  target. It has half of the memory that the one process was given, and runs the store on the same cores. It was not profiled.
- **Worse, but within their targets,** are all-to-all, the blow-up guest's wait and memory, and the CPU for ten times the run.
