# The linked mix under faults, against 0.1.0

Linked queries had been compared with 0.1.0 only [one at a time](linked-at-1e11.md), on one guest and with no faults. That left open what a user waits beside others, and whether a window really is slower now.

## Choosing the size

The routing server alone takes 53 to 60 GiB of the machine's 72 at 1e11, and nodes keep about 13 GB free. With Redis and SQLite beside it, 7e10 took 44 GiB at its peak, so 1e11 would not fit.
Each further policy needs a graph of its own, so only `data` was asked, as at full size. The rate is also that of the full-size target, on half of its cores.

## Every run

[The benchmarks](earlier-documents/benchmarks-in-detail.md#the-linked-mix) have the command. The versions ran in turn on 32 cores, each time on a fresh cluster of four nodes. Both read recordings that 0.1.0 had made, of 4,171, 330 and 538 MiB.

| seconds | `363c7e0` | `159b0ff1` |
|---|---|---|
| 225 narrow queries: median | 0.299, 0.131, 0.142 | 0.051, 0.053, 0.052 |
| 90% | 2.63, 0.87, 0.91 | 0.31, 0.27, 0.32 |
| p99 | 15.6, 4.23, 5.73 | 1.29, 1.33, 1.33 |
| the longest | 28.0, 8.58, 10.1 | 2.12, 2.06, 2.04 |
| the 22 reports among them: median | 2.24, 1.07, 1.40 | 0.72, 0.72, 0.66 |
| 45 windows: median; longest | 6.16, 1.73, 1.88; 24.5, 6.8, 10.3 | 0.85, 0.87, 0.85; 2.8, 2.9, 3.1 |
| 24 channels | 9.71, 2.32, 2.94; 149, 37.5, 45.5 | 0.60, 0.62, 0.53; 10.6, 7.7, 4.9 |
| 6 all-to-all | 51.3, 16.3, 16.6; 124, 37.1, 99.9 | 6.78, 6.97, 6.40; 11.9, 11.5, 13.4 |
| refused, all of them windows | 11, 0, 1 | none |
| faults, which go on until the last answer | 6, 3, 4 | 3, 3, 3 |
| the nodes' core-seconds for the queries | 1880, 1363, 1754 | 704, 668, 656 |
| linking `routing` | 59.6, 43.7, 53.6 | **60.1, 65.7, 59.4** |
| linking Redis | 17.6, 12.5, 13.1 | 13.1, 13.1, 12.9 |
| linking `sqlite` | 22.1, 16.5, 16.5 | **18.7, 18.5, 17.8** |
| the nodes' core-seconds for the links | 1714, 1461, 1561 | 1722, 1748, 1695 |
| the machine's cores waited for their host | **1296,** 5, 29 | 9, 12, 4 |

The host was busy during 0.1.0's first run, so its worst figures overstate the gain. The medians do not rest on that run.

0.1.0's summaries, on one machine, checked 260 of the 300 answers, every narrow one among them. Their time ran out at routing's all-to-all. The other 40 are wide, and had the same digest in each run of both versions that answered them.
That is a weaker check, since both read a graph, though of different formats.

## What the traces show

| class | where the slowest spent their time |
|---|---|
| narrow | Of the seven slowest in each run, all but one of the 21 were reports. None of those traced had queued or lost a worker. A first task runs out of a lookup's memory, and the two tasks together take 0.7 to 1.5 s and 0.6 to 0.8 core-seconds, on one core. The longest then needs 0.7 s more to reach its reader as text |
| window | 34 tasks and 8 to 10 core-seconds, of which one had waited 1.6 to 2.3 s for its turn |
| channel | only four or five tasks for 5 to 6.5 core-seconds, and one of them ran for 4.8 to 7.6 s. Two of the three also lost a worker |
| all-to-all | Two lost a worker after 7 s, and had a task of 8 to 9 s, where their 100 core-seconds would take 3 s. The third lost its coordinator |

So faults no longer set the narrow p99: a report on one core does. We had expected the paused node to. For a channel, finer parts are the next thing to try. Nothing was changed for these findings.

A window alone on empty caches was slower than 0.1.0's. In the mix it takes half as long, and 5 core-seconds in place of 7.
