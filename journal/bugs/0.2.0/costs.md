# What the fixes of 0.2.0 cost in time

`b8f591c0` and `41cc3602` ran alternately, three times each, on 32 cores of an AMD EPYC that ran nothing else. Its host had other tenants:
the cores waited for it between 8 and 661 s in a run. Later fixes were not timed. Each bug's file has its other costs.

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
