# What the fixes cost

`0bf8981` and the mended program ran in turn, three times each, as release builds on a quiet virtual machine with 32 cores (AMD EPYC).
A cell has the median of the three runs, and their range. **Bold** is a median that is worse than all three runs of `0bf8981`.
The runs are short, so a difference of a tenth says little. Fixes that came after the commits below were not timed.

## Below overload

The main job's headline stayed within the old range. Cold queries, the slowest linked queries and small uploads take longer.

    same="--keep kept --seed 70105 --oracle-up-to 1 --cold-checks-for 2 --timeout 30"
    contrail-bench mix $same --instructions 1.5e9 --queries 54 --rate 90 --fault-every 20

| seconds | `0bf8981` | `0d41cd0b` |
|---|---|---|
| narrow (33), median | 0.109 (0.100 to 0.120) | 0.119 (0.109 to 0.123) |
| narrow, p99, which is the longest | 5.2 (4.5 to 8.3) | 6.4 (5.4 to 7.5) |
| narrow, core-seconds a query | 4.7 (3.6 to 5.1) | **5.6** (5.1 to 5.8) |
| window (6), median | 0.12 (0.11 to 0.19) | 0.16 (0.12 to 0.17) |
| channel (3), median | 3.3 (3.2 to 4.5) | **4.7** (4.3 to 4.8) |
| all-to-all (1) | 4.0 (2.4 to 4.0) | **4.0** (3.6 to 4.2) |
| `index` (11), median | 1.4 (0.8 to 2.9) | 1.3 (1.3 to 1.6) |
| all 54, core-seconds a query | 10.0 (9.7 to 11.5) | 10.9 (10.5 to 10.9) |
| refused; failed | 0; 0 | 0; 0 |

Each run met two faults. Then, on a new cluster:

    contrail generate routing --instructions 1e10 --seed 9 --out large
    contrail generate routing --instructions 1e8 --seed 1 --out small-1      # and seeds 2 and 3
    contrail cluster up --dir cluster --nodes 4
    export CONTRAIL_CLUSTER=cluster/client.toml
    time contrail upload small-1                                             # then the other two, and large
    contrail-bench linked $same --cluster cluster/client.toml --instructions 1e10 --guests routing --queries 100

| seconds | `0bf8981` | `0d41cd0b` |
|---|---|---|
| `cluster up` | 8.5 (8.3 to 8.6) | 8.4 (8.3 to 8.6) |
| the cluster's first upload, 4 MiB | 0.19 (0.19 to 0.20) | **0.30** (0.27 to 0.42) |
| its third, 4 MiB | 0.16 (0.15 to 0.17) | **0.22** (0.20 to 0.28) |
| an upload of 537 MiB | 2.81 (2.75 to 2.97) | 2.97 (2.74 to 3.38) |
| a cold narrow query | 2.26 (2.22 to 2.31) | **2.42** (2.32 to 2.86) |
| the link after it | 3.32 (3.30 to 3.54) | 3.53 (3.50 to 3.71) |
| linked narrow queries, median | 0.078 (0.072 to 0.081) | 0.080 (0.079 to 0.083) |
| their p99 | 0.65 (0.64 to 0.71) | **0.82** (0.75 to 0.83) |
| a linked window | 0.35 (0.33 to 0.38) | 0.37 (0.36 to 0.38) |
| its core-seconds | 1.4 (1.4 to 1.5) | **1.7** (1.6 to 1.7) |
| linked all-to-all | 2.57 (2.46 to 2.58) | **2.59** (2.43 to 2.78) |

Other work on the host disturbed the second run of `0d41cd0b`, which gave its worst uploads, cold query and link.
To save time the oracle was left out. Each run checked only 12 of the mix's 54 answers and 4 of the other 106, and none of those was wrong.

## In an overload

**The cluster no longer collapses, and a greedy user keeps nobody out. But two limits are still missed, and expensive linked queries may have lost half of their throughput.**

The load came from light HTTP clients that keep their connections and check every answer. They are not in this repository; the nearest thing here is `contrail-bench overload`.
A cluster had three nodes of two cores, and etcd, the store and the clients had two cores each. Three clusters ran at once, on separate cores and one disk.
The *full load* is the best rate of answers that a closed loop of clients gets, found anew in each run. Each rate was then offered once, for 4 to 8 s, or for as long as the wide query ran.
Waits count from the acknowledgement. No case that ended had a wrong answer, or an accepted query without an end.

| | `0bf8981` | `21c5fdf8` |
|---|---|---|
| *Linked queries about one output (O1)* | | |
| the full load, a second | 161 (143 to 167) | 168 (159 to 194) |
| median wait at the full load, s | 0.046 (0.039 to 0.057) | **0.087** (0.071 to 0.127) |
| the same at three times that | 1.7 (1.5 to 13) | 0.094 (0.093 to 0.106) |
| the same in a burst | 13.9 (13.7 to 14.8) | 0.028 (0.025 to 0.042) |
| answers a second at the full load | 157 (139 to 163) | 151 (143 to 158) |
| the same at three times that | 16 (14 to 18) | 170 (146 to 175) |
| neither accepted nor `busy`, at three times | 89% (65 to 89) | none |
| runs in which the median and the 90% wait grew by at most 20% or 0.1 s | 0 of 3 | 1 of 3; the others missed at 1.5 and 1.7 times |
| *A wide query, and later cold narrow ones (O3)* | | |
| the full load of narrow queries, a second | 1.9 (1.7 to 2.0) | 2.0 (1.7 to 2.3) |
| the wide one's wait alone, s | 3.7 (3.6 to 3.9) | 3.5 (3.4 to 3.8) |
| the same before three times the full load | 32 (31 to 33), when the load stopped | 10.2 (9.1 to 10.7) |
| their ratio, which should be at most 2.5 | 8.6 (8.5 to 8.7) | 2.8 (2.6 to 2.9): missed in every run |
| *A second user beside a greedy one (O4)* | | |
| turned away, beside 8 cold queries | 30 of 34 | 0 of 18 |
| turned away, beside 300 linked ones | 10 of 10; two runs were cut short | 0 of 30 |
| *Expensive linked queries (O2), with one core for each node* | | |
| the full load, a second | 0.5 (0.4 to 0.5) | **0.2** (0.2 to 0.4) |
| median wait at three times that, s | 11.9 (9.8 to 13.4) | 4.9 (4.7 to 7.4) |

- The expensive queries' case was cut short in all six runs, so it has no verdict. Its full load comes from six clients in a loop of 5 s, so from very few queries, and the cause of the fall was not looked for.
  The shorter wait was at a lower rate, and is no proof of a gain.
- Not run: tiny and wide linked queries mixed, cold queries alone at three times their full load, and reads of an on-demand answer.
