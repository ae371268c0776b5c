# What the fixes of 0.2.0 cost in time

`b8f591c0` and `41cc3602` ran alternately, three times each, on 32 cores of an AMD EPYC that ran nothing else. Its host had other tenants:
the cores waited for it between 8 and 661 s in a run. Each bug's file has its other costs.

    guests/kit/examples/redis/benchmark target/release/contrail redis.elf [-P 16]
    contrail-bench mix --instructions 3e9 --guests routing --queries 60 --rate 200 --fault-every 8 --seed 7 --timeout 40

| | `b8f591c0` | `41cc3602` |
|---|---|---|
| a recorded Redis, as a part of its native rate | 81.9%, 80.2%, 76.3% | 72.3%, 63.5%, 68.1% |
| the same with pipelines of 16 | 29.6%, 27.6%, 29.6% | 27.6%, 26.5%, 30.3% |
| its inputs, for a million requests | 1.2, 1.2, 1.4 million | 7.1, 7.1, 7.2 million |
| its recording | 24.7, 24.7, 26.4 MiB | 57.0, 57.2, 58.2 MiB |
| the mix with faults: narrow median | 1.15, 0.18, 0.17 s | 0.12, 0.12, 0.46 s |
| narrow p99 | 6.13, 1.49, 1.76 s | 1.21, 1.38, 1.96 s |
| core-seconds a query | 5.9, 5.5, 4.7 | 4.2, 4.4, 6.4 |
| the cores' wait for the host | 661, 122, 429 s | 61, 8, 478 s |

**Redis is 15% slower, and its recording 2.3 times as large.** The new inputs are the fresh readings of the clock that mend X2. The changes to the traffic were not timed one by one.

The mix differs by less than the host's noise, so it shows neither a cost nor a gain.

## With the later fixes

`b8f591c0` and `12a98ba1` ran in the same way, with a smaller mix. The cores waited for their host for at most 14 s in a run.

    contrail-bench mix --instructions 1e9 --guests routing --queries 40 --rate 200 --fault-every 6 --seed 7 --timeout 30

| | `b8f591c0` | `12a98ba1` |
|---|---|---|
| a recorded Redis, as a part of its native rate | 88.4%, 85.4%, 86.1% | 72.2%, 69.9%, 68.8% |
| its recording | 27.0, 25.5, 24.3 MiB | 56.6, 56.7, 56.8 MiB |
| the mix with two faults: narrow median | 94, 81, 50 ms | 55, 71, 66 ms |
| narrow p99 | 0.71, 0.51, 0.43 s | 0.45, 0.55, 0.49 s |
| core-seconds a query | 3.07, 2.88, 2.72 | 2.66, 2.82, 2.72 |

**Redis is 19% slower.** The mix again shows no cost, but it has only 40 queries. Uploads, flows, long links and overload were not timed.
