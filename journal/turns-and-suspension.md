# Turns: suspending work for narrow queries

**Problem.** In the benchmark's mix the slowest narrow query was a *warm* one, and took twice as long as a cold one alone. On real
machines 33 of 1,200 queries were refused while the cores were a quarter busy. [The earlier design](isolation.md) had five faults.
They were found by reading the code against the benchmark's lines, and were mended together, so their shares are not known.

| fault | change |
|---|---|
| An `index` replay gave way by sealing what it had, and sealing was half of its time. | It is suspended, and its memory is set aside. |
| While one `index` query held more than the cache, all other summaries shared a quarter of it. Warm queries replayed. | They keep 85%. |
| Wide hops ran above narrow replays, with every helper thread. | Steps that are not urgent have their own pool, below those replays. |
| A cold query left the last few percent of the run, and one core replayed each missing epoch. | One that needs 7/8 of a run seals all of it. What is missing is cut over idle cores. |
| Four places for replays and four for wide queries, whether they ran or only waited. | Six, and six more under `index`. Wide queries queue, windows apart from all-to-all. |

## Suspending

The earlier design rejected it because a suspended replay keeps its memory. It still does, but a loan is mostly a reserve for
sealing. So the loan is lent again while the process is under 70% of its limit. Above that the replay seals early, as before,
and above 82% one that was set aside is given up.

Not built: leaving it all to the system's priorities. A node on a share of a larger machine would use twice its cores, and the
forecasts would take a starved replay for a slow machine. Priorities cover only what cannot be stopped halfway.

**A mistake.** A replay that was cut for want of memory waited for a core to finish its last stride, while the urgent one waited
for its loan. The simulation has no loans, so only a fault campaign found that hang (fixed in `65ee183`).

## Measured

`bench/run` on a quiet machine of 32 cores, one run each. The second commit has all other work between the two as well, so the
gain is not the scheduler's alone. What is its own is that the slowest query is now just a cold one.

| seconds | `63add4c` | `3b0f108` |
|---|---|---|
| `--rate 45`: slowest cold narrow, slowest warm narrow | 3.25, 3.48 | 2.38, 0.78 |
| narrow queries over a second, of 35 | 17 | 5, all cold |
| core-seconds a query | 21.4 | 9.1 |
| `--queries 30 --rate 30 --fault-every 30`: slowest cold, slowest warm | 3.85, 2.70 | 2.34, 1.50 |

On 128 real cores, 1,200 queries at 1,000 a minute then had none refused. **The price:** on a machine that other programs
overload, work at a low priority starves. At a load of about 100, `index` queries took 45 to 76 s, against 13 to 20 s before at a
lower load.

## The design's burst, simulated

`simulate burst --large`: 50 queries in a minute on three cold recordings of 3e12 instructions, and a kill or a pause every 30 s.
Logging runs at 0.3e9 instructions a second and a fifth of that under `index`. Passes cost nothing, which flatters reports and
wide queries. The two columns drew different queries, and each figure is the longest wait in seconds.

| | `e396178`, before | `21e787f` |
|---|---|---|
| 800 cores, 4 seeds: refused | 44 of 200 | 0 |
| narrow, window, all-to-all, `index` | 118, 87, 75, 441 | 87, 104, 105, 705 |
| 4,800 cores, 2 seeds: refused | 0 | 0 |
| narrow, window, all-to-all, `index` | 29, 37, 23, 175 | 17, 22, 23, 220 |

On 800 cores this **misses** the 60 s: up to six replays of about 15 s each take turns. Runs at this size on 256 cores, or with
three times the queries, did not finish in the time given after the change. Before it they refused 35% and 36%. So the heavier
loads were run on 32 cores at 3e10 instructions (`--tenths 3`, 3 seeds, `2e74b2f`):

| | refused | narrow | window | all-to-all | `index` |
|---|---|---|---|---|---|
| `burst` | 0 of 150 | 14 | 17 | 24 | 238 |
| `triple-burst`: three times the queries | 0 of 450 | 28 | 37 | 29 | 396 |
| `overload-burst`: and three times the recordings | 147 of 450 | 39 | 53 | 47 | 596 |

A first burst fills all six places before the queue is shortened, so it does slow accepted queries, by far more than the 20% that
holds for lasting overload. [That has since been mended.](first-burst.md)

The burst also failed `index` queries as "crashing their workers" in 6 of 16 seeds on 32 cores. The parts of a lost epoch all
inherited its victim, so any four deaths added up. Deaths now count together only if they were at the same instructions.
