# What the fixes cost

For the first part, `0bf8981` and the mended program ran in turn, three times each, as release builds on a quiet virtual machine with 32 cores (AMD EPYC).
A cell has the median of the three runs, and their range. **Bold** is a median that is worse than all three runs of `0bf8981`.
The runs are short, so a difference of a tenth says little. Each table names the commit that it timed. Each bug's own file says what its fix costs in requests, memory and formats.

## Below overload

The main job stayed within the old range, and small uploads take longer. So did cold queries and the slowest linked queries, when they were last timed.

    same="--keep kept --seed 70105 --oracle-up-to 1 --cold-checks-for 2 --timeout 30"
    contrail-bench mix $same --instructions 1.5e9 --queries 54 --rate 90 --fault-every 20

| seconds | `0bf8981` | `b1ccacb` |
|---|---|---|
| narrow (33), median | 0.125 (0.118 to 0.144) | 0.119 (0.114 to 0.126) |
| narrow, p99, which is the longest | 7.5 (6.6 to 8.4) | 6.5 (3.8 to 6.7) |
| narrow, core-seconds a query | 5.9 (5.0 to 5.9) | 5.1 (4.6 to 5.9) |
| window (6), median | 0.14 (0.14 to 0.54) | 0.21 (0.15 to 0.53) |
| channel (3), median | 4.3 (4.2 to 5.1) | 4.0 (3.8 to 4.3) |
| all-to-all (1) | 3.7 (3.7 to 4.5) | 4.0 (3.5 to 4.2) |
| `index` (11), median | 1.4 (1.4 to 2.1) | 1.4 (1.1 to 1.5) |
| all 54, core-seconds a query | 10.9 (10.8 to 12.6) | 11.0 (10.7 to 11.7) |
| refused; failed | 0; 0 | 0; 0 |
| a new cluster's first upload, 4 MiB | 0.18 (0.18 to 0.19) | **0.40** (0.39 to 0.42) |
| its third | 0.15 (0.15 to 0.16) | **0.27** (0.27 to 0.29) |

Each run met two faults. Other work on the host disturbed one run of each, so the ranges are wide. Four earlier comparisons, at `0d41cd0b`, `29b32bb`, `4f5adce` and `9cb9818`, had channel queries at 4.7, 4.2, 3.5 and 5.2 s
against 3.3, 3.2, 3.7 and 5.2, and the narrow median about a tenth longer.

The following was timed only at `0d41cd0b`, on a new cluster. The tails of W160 and L165, the votes of L41, the checks of L9 and the watch of S111 came later.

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

**Six of ten cases hold. The others are mostly far better than at `0bf8981`, but miss their limits. Wide linked queries and on-demand reads have about half of their old full load.**

The cases and their limits are those of [`contrail-bench overload`](../../crates/verify/bench/README.md#overload). It measured the two with a killed node, and clients that are not in this repository measured the rest, with slightly other queries.
A cluster had three nodes of two cores. The builds were release builds without link-time optimisation.
`323683ba` had three rounds in one run, whose waits count together. **Four clusters ran at once, and their etcd members, stores and clients shared six cores and a disk.** That slows whatever etcd bounds,
and the same query's time differed by a third with the neighbours' load. `0bf8981` had one round of `mix`, `cold` and `reads` in the same way. Its other figures are from earlier, shorter runs, in which those cores were not shared.
No answer was wrong, and every accepted query ended.

**Bold** here marks a missed limit or a fallen load. A ratio is the worst of four against the full load: the median and the 90% wait, from the acknowledgement and from the send. The limit is 1.2, or 0.1 s more. In brackets is the worst single round.

| case | full load a second, `0bf8981` | `323683ba` | at three times that, `0bf8981` | `323683ba` | in a burst, `0bf8981` | `323683ba` | verdict |
|---|---|---|---|---|---|---|---|
| `tiny` | 143 to 167 | **83 to 105** | about 37 | 1.15 (1.7) | about 300 | 1.3 (2.1), within 0.3 s | holds |
| `cold` | 1.3 | 1.6 to 1.7 | 2.0 | 0.9 (1.5) | 1.4 | **1.4** (1.75) | missed from the send, by 0.18 s, little of it at the door (O2) |
| `mix`, tiny ones | 17 in all | **7.4 to 8.6** | 2.1, within 0.1 s | **4.6** (4.7): 0.04 s became 0.17 | 69 | **18** (22) | missed (O140) |
| `mix`, wide ones | | | 9.1 | **1.6** (1.6) | 16 | **2.5** (2.6) | missed (O2) |
| `dear` | 0.8 | 0.4 to 0.9 | 4.4 | **1.85** (2.3) | 2.5 | **1.4** (2.2) | missed (O2) |
| `reads` | 1.1 | **0.4 to 0.5** | 5.7 | **2.1** (4.1) | 3.8 | **1.5** (2.4) | missed (O2) |
| `tiny-killed` | not run | 44 to 59 | | 1.15 | | | holds |
| `cold-killed` | not run | 1.8 to 2.1 | | 0.66 | | | holds |

| case | `0bf8981` | `323683ba` | verdict |
|---|---|---|---|
| `batch`: the full load of narrow queries, a second | 1.7 to 2.0 | 1.6 | |
| the wide one's wait before three times that, against alone; at most 2.5 | 8.5 to 8.7 | 2.4, 1.9, 2.1; before the full load itself, 2.3 to 2.7 | holds |
| `hog`: the second user is turned away | 30 of 34 | 0 of 14, and waits 1.2 s for 0.7 | holds |
| `flood`: the same | 10 of 10 | 1 of 15, and waits **1.0 s** for 0.05 | missed then; holds since [O141](o141-a-flood-piles-up-at-etcd.md) was mended, with a wait of 0.12 s |

- At half the full load nothing was refused in these runs, though longer ones on the simulated clock refuse 2 to 7% ([O127](o127-refusals-at-half-load.md)).
  At three times it, each case got as many answers as at the full load, or more. `hog` and `flood` ran once.
- With cores of their own for etcd and the store, `tiny` had a full load of 130 to 143 with this door, and 140 to 145 with the first. It held in both runs, and so did `tiny-killed` at 132 a second.
  In the table's runs of `tiny-killed`, other clusters were being set up on the shared cores.
- `dear`'s full load once seemed to have fallen from 0.5 to 0.2 a second. A short closed loop ends about a dozen such queries, each on the node that was asked, so its rate depends on which node drew most.
  Loops of 40 s gave 0.98 and 1.32 at `0bf8981`, and 0.97 and 0.74 with nearly today's windows. So there may be a loss, but not of that size. What 40 refusals a second cost the nodes was not measured.
- The fall for `mix` is not all admission's. At half the full load a wide query waited 0.38 s at `0bf8981`, and 1.0 s already at `9fa229ee`, whose windows refused none. The next part says why.

### With later verdicts

These are the same clients after [O127](o127-refusals-at-half-load.md)'s fix, in two runs of three rounds. The first had a draft that waited 6 s, and let three reads wait where four do now. Both admitted six reads of many parts, and not eight.
Three clusters ran at once, two of which shared six cores for etcd, the store and the clients. `0bf8981` was not run again. No answer was wrong, and at half the full load nothing was refused.

| case | full load a second, `0bf8981` | now | at three times that, before | first run | second run | in a burst, before | first run | second run |
|---|---|---|---|---|---|---|---|---|
| `dear` | 0.8 | 0.7 to 0.8 | 1.85 | 0.99 | **1.4** | 1.4 | 1.08 | 1.17 |
| `reads` | 1.1 | **0.3 to 0.4** | 2.1 | **2.0** | **1.3** | 1.5 | **1.3** | **1.25** |
| `mix`, wide ones | 17 in all | **7.7 to 9.0** | 1.6 | **1.3** | **1.35** | 2.5 | **2.2** | **2.0** |
| `mix`, tiny ones | | | 4.6 | within 0.1 s | within 0.1 s | 18 | **16** | **16** |

`tiny` (121 to 138 a second), `batch`, `hog` and `flood` held in the second run. `cold` was not run. At three times its full load `reads` got 0.7 to 0.8 answers a second,
so the closed loop that finds the full load understates it. What its refusals cost the nodes was not measured.

### Why a wide linked query takes longer

The query is `mix`'s wide one, under `index`. These are debug builds on a busy machine, so only the CPU and the counts say much.

| | `0bf8981` | after the fixes |
|---|---|---|
| one machine, whose two graphs gave the same parts: core-seconds for the sinks from 130,000, 150,000, 170,000 and 400,000 | 1.55, 0.81, 0.84, 3.56 | 1.45, 0.96, 1.05, 4.67 |
| three nodes of two cores: parts that have any of the rows, of eight | 4 | 6 |
| core-seconds of each such part | 0.15 to 0.23 | 0.20 to 0.36 |
| core-seconds in all | 0.7 to 0.85 | 1.5 to 1.8 |

- **The checks of a graph ([W7](w7-reader-trusts-checksums.md)) add up to a third.** In a profile `checks::block_of` and what it calls have about an eighth of the samples. That an executor serves one run costs nothing here, since there is only one.
- **The rest comes from where the parts are cut.** `read::plan`, which has not changed, guesses where the sinks lie as if each segment's outputs were spread evenly. A part that gets none of the rows is free,
  and each of the others reads the whole history again. The cluster's graph now gives this query six such parts. With four, two of the six cores were left for other queries.
  That is this query's luck: for the sinks from 130,000 both builds had eight, and from 170,000 the old one had six and the new one five.
- Which change moved the segments of the cluster's graph was not found. A replay has less memory than before, and so may seal them elsewhere.
