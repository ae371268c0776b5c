# Against the first version

`e3cf586` interprets the guest, and answers every query by summaries. It had [one comparison](first-benchmarks.md#the-main-job), early and without faults. A later try was stopped before it gave figures.

## What it can run

| benchmark | |
|---|---|
| the cold mix or burst, with faults | runs |
| the linked mix, and `linked` | it has no `link`, and no graph |
| `incident` and `growing` | they need `cluster up --link-on-upload`, which it lacks |
| flows, `why` and `explain` | it has no such commands |
| a search for a word | it has only the plain search, which was not timed |

It reads only format 1, and has no `sqlite` among its guests. But its `record` takes today's `sqlite.elf` and Redis as they are. So each version recorded the same programs under the same traffic, and one set of the oracle's digests checked both.
`sqlite` had a checkpoint every 1e8 instructions in both.

The runs have 1e10 instructions. There the first version already spends about 3,000 core-seconds and leaves queries unended, so 1e11 was not tried.

## Every run

[The benchmarks](earlier-documents/benchmarks-in-detail.md#against-the-first-version) have the command. The versions ran in turn on 32 cores. A dash is a query that was stopped after 120 s.

| seconds | `e3cf586` | `d27997ed` |
|---|---|---|
| 31 narrow queries: median | 2.29, 3.10, 4.10 | 0.31, 0.08, 0.21 |
| 90% | 40.2, 30.0, 35.5 | 4.5, 2.5, 4.1 |
| the longest | 45.1, 40.8, 41.8 | 8.5, 3.7, 5.8 |
| 7 windows: median; longest | 21.6, 22.2, 17.5; 40.4, 36.4, 43.2 | 0.80, 0.20, 0.42; 12.3, 7.5, 5.9 |
| the longer of 2 channels | 28.2, 31.0, 36.6 | 4.3, 1.8, 1.8 |
| all-to-all | -, -, - | 50.6, 19.4, 24.3 |
| 9 under `index`: median; longest | -, 87.2, -; -, -, - | 16.2, 4.2, 6.3; 48.7, 23.8, 24.3 |
| stopped; refused | 8, 3, 9; 3, 4, 4 | none |
| faults, which go on until the last answer | 6, 5, 6 | 2, 2, 2 |
| the nodes' core-seconds | 2925, 2744, 3726 | 1428, 1167, 1188 |
| answers checked by the oracle; by today's summaries | 39, 39, 37; 0, 4, 0 | 45; 5 in each |
| the machine's cores waited for their host, also during other timings in that turn | 179, 17, 526 | 295, 10, 65 |

No answer was wrong or unchecked. The first version's refusals flatter its waits and its cost, since two or three of them were narrow. In both versions the slowest classes are `index` and all-to-all.
