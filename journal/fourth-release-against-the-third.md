# 0.4.0 against 0.3.0

Only [the cold burst](waste-in-a-burst.md) had been compared with 0.3.0. This entry has the incident, the linked mix and single queries, and explains the burst's four differing answers.

`7e6c23d1` (0.3.0) and `ba98c63e` (0.4.0) ran in turn, three times each, on a virtual machine with 32 cores (AMD EPYC) and a cluster of four nodes. Each pair had a fresh seed, and every run is shown. Bold figures in the tables are worse than their pair.
**The runs have 3e10 instructions, and the targets are for 1e11.** The first version, `e3cf586`, was not timed.

## The result

0.4.0 is better at forward queries on growing runs, and spends 7% to 22% less CPU time on the linked mix. It is **slower** in these cases:

- The narrow median of the linked mix rose by 21 and 22 ms in the two pairs with a quiet host. The likely cause is that replies now [wait for the store](store-then-reply.md).
- A large all-to-all took 7% to 12% longer through `contrail results`, and 1% to 14% longer through `contrail expand`.
- Before the incident's burst, following the runs cost 22% to 52% more core-seconds, although it ended sooner.

In both versions `expand` is slower than `results` for an answer of 1.2 GB. `leaks` did not end within 40 s on the large run. We did not look for the causes.

## The incident

    contrail-bench incident --seed SEED --instructions 3e10 --guests routing,redis,sqlite --calm 15 --storage-size 30GiB --fault-every 30 --timeout 120 --cold-checks-for 70

Each version made its own recordings. Each run had two faults, and no query was refused or left unfinished.

| seconds, for seeds 140411 to 140413 | 0.3.0 | 0.4.0 |
|---|---|---|
| 38 narrow queries: median | 0.33, 0.21, 0.78 | 0.18, **0.42,** 0.57 |
| their p99, which is the longest | 9.24, 5.07, 16.0 | 2.54, **5.69,** 5.64 |
| backward median | 0.135, 0.154, 0.295 | **0.162, 0.194,** 0.197 |
| backward p99 | 1.25, 0.75, 1.73 | 0.87, **1.26,** 1.13 |
| forward median | 1.72, 2.23, 7.95 | 0.92, 1.56, 1.25 |
| 7 windows: median; longest | 1.06, 0.95, 12.1; 9.87, 2.14, 15.6 | 1.05, **1.17,** 0.98; 2.45, 1.53, 1.52 |
| 4 channels: median; longest | 1.76, 0.93, 5.81; 7.68, 1.42, 16.2 | 1.52, 0.92, 2.17; 3.48, **1.98,** 3.11 |
| all-to-all | 11.8, 6.97, 18.5 | 7.09, **7.93,** 6.29 |
| core-seconds during the burst | 405, 370, 520 | 354, **423,** 409 |
| core-seconds before it | 668, 662, 810 | **934, 1,003, 990** |
| until the runs were recorded | 37, 34, 49 | **42, 44,** 48 |
| until the followers had caught up | 86, 85, 112 | 73, 73, 76 |
| cores for the three runs while nobody asks | 3.23, 2.76, 3.54 | 2.18, 2.61, 2.53 |
| answers that summaries checked, of 50 | 43, 46, 49 | 49, 45, 48 |
| core-seconds spent waiting for the host | 7, 3, 674 | 4, 147, 135 |

No checked answer was wrong. The host was busy during 0.3.0's third run, and less so during 0.4.0's second and third, so only the first pair is a clean comparison.
0.4.0's median p99 lies within 0.3.0's range. It **misses** the target of 5 s on two seeds, and the forward median misses its 1.2 s on the same two.

## The linked mix

    contrail-bench mix --linked --seed SEED --instructions 3e10 --guests routing,redis,sqlite --policies data --queries 300 --rate 200 --storage-size 30GiB --fault-every 30 --timeout 100

Both versions read recordings that 0.3.0 had made, and each linked them itself. Each run had three faults, and no query was refused or left unfinished.

| seconds, for seeds 144421 to 144423 | 0.3.0 | 0.4.0 |
|---|---|---|
| 225 narrow queries: median | 0.050, 0.043, 0.067 | **0.072, 0.066, 0.068** |
| their p99 | 0.81, 0.68, 1.54 | **0.82,** 0.52, 1.08 |
| the reports among them: median; longest | 0.33, 0.22, 0.69; 1.57, 0.92, 1.64 | 0.31, **0.27,** 0.41; 0.95, 0.62, 1.33 |
| 45 windows: median; longest | 0.47, 0.42, 0.52; 3.42, 1.48, 8.01 | 0.45, **0.45,** 0.43; 2.08, 1.22, 3.22 |
| 24 channels | 0.38, 0.34, 0.91; 2.96, 0.97, 8.54 | **0.39,** 0.34, 0.60; 2.70, 0.86, 2.65 |
| 6 all-to-all | 3.92, 3.07, 10.8; 5.16, 3.62, 13.8 | 3.65, **3.48,** 6.82; **7.57, 4.09,** 8.19 |
| core-seconds for the queries | 444, 390, 508 | 411, 312, 398 |
| linking `routing` | 26.6, 26.4, 29.4 | 26.4, 26.5, 22.4 |
| linking Redis | 10.8, 9.7, 10.6 | 7.9, 8.2, 7.7 |
| linking `sqlite` | 10.5, 9.0, 9.1 | 7.3, 7.5, 6.3 |
| core-seconds for the links | 1,019, 844, 863 | 788, 811, 732 |
| core-seconds spent waiting for the host | 22, 13, 161 | 10, 14, 97 |

0.3.0's summaries checked 176, 225 and 190 of each version's 300 answers before their time ran out, and none was wrong. All 900 answers were the same in both versions. That is a weaker check, since both read a graph.

## Single queries

After each mix, its cluster was started again and asked one query at a time, with emptied caches and no faults. The tiny run is `routing` at 1e8, and the large one is the mix's `routing`. Both were linked under `data`.
A wait runs from `contrail submit` to the last byte, which a script hashed through a pipe. `expand` had its default options, with which it only counts and hashes.

| seconds | text | 0.3.0 | 0.4.0 |
|---|---|---|---|
| tiny: a window | 15 kB | 0.12, 0.12, 0.21 | **0.20, 0.14,** 0.11 |
| a report | 0.6 MB | 0.29, 0.12, 0.29 | 0.21, **0.22,** 0.20 |
| all-to-all, by `results` | 2.3 MB | 0.29, 0.14, 0.22 | 0.22, **0.21,** 0.21 |
| by `expand` | | 0.50, 0.41, 0.44 | **0.53, 0.44, 0.48** |
| large: a window | 7 MB | 0.75, 0.78, 0.89 | 0.60, 0.68, 0.59 |
| a report | 250 MB | 1.83, 1.02, 1.68 | 1.12, 0.90, 0.84 |
| all-to-all, by `results` | 1.2 GB | 4.92, 5.09, 6.01 | **5.26, 5.64, 6.72** |
| by `expand` | | 7.95, 8.06, 8.79 | **8.23, 8.15, 9.99** |

Each text from `results` had the same length and digest in both versions, and `expand` counted as many bytes. The answers of the new features below were **not checked.**

| seconds, 0.4.0 on the cluster | tiny | large |
|---|---|---|
| the ends of the window | 0.16, 0.13, 0.15 | 0.65, 0.68, 0.61 |
| the ends of all-to-all | 0.22, 0.13, 0.15 | 2.86, 2.79, 3.18 |
| `leaks --secret 'ACCOUNT \w+ ([A-Za-z ]+)' --policy data` | 0.98, 0.90, 0.85 | **stopped after 40,** each time |
| `rerun`, with one input changed at the run's middle | 0.46, 0.31, 0.37 | 32.4, 31.9, 33.2 |

That pattern makes every customer's name a secret. With no `--field` every flow counts, which gave about 1,200 findings even in the tiny run.

## The four answers that differed

On seed 10523, four of the cold burst's answers about Redis differed between the versions. We made that seed's Redis run at 1e11 again with each version's kit, and drew the burst's questions again.

**The recordings differ.** They have 104.4 and 97.5 billion instructions, and different digests of their outputs. Output 0, on the control channel, has 16 bytes in 0.3.0's run and 24 in 0.4.0's, which adds the line `start 4`.
So later outputs lie 8 bytes further on. A narrow answer names its sinks by their byte positions, and therefore differs between the runs whenever it has a row.

The burst has seven narrow questions about Redis, which are the same for both runs:

| question | both programs, on 0.3.0's recording | 0.4.0, on its own |
|---|---|---|
| the sources of output 7198959 under `copy`, and of 7010550 under `data` | the same 64 rows each | those rows, with 8 added to each sink |
| the sources of output 7234991 under `data`; the sinks of input 556032 under `copy` | both empty | empty |
| the sources of two reports, outputs 6655711 and 6650711; the sinks of input 425328 | not finished | not finished |

The two answers with rows must differ, and so must the two reports if they have any source, which makes four. **We did not confirm that last step:** three questions did not end in 100 s on one core of a busy machine, and the oracle answered none of the seven.
A try on the idle machine failed through a mistake in our script. No wrong answer was found.

A later check recorded Redis with the same seed at 6e8 instructions. The cold all-to-all answers under `copy`, `data` and `table`, of about 150,000 rows each, equalled the sequential pass's byte for byte. They cover every kind of question above, the reports included.
The four questions themselves have still not met the sequential pass at 1e11, which by that run's pace takes about 45 minutes for each policy.
