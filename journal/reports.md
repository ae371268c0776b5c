# A report's wait

**Problem.** Reports set the narrow p99 of the linked mix. A report is one output of 882 bytes whose rows have 345 MB of text. It computes in about 0.6 s, but at full size took 3.7 s alone, and 2.4 to 7.9 s in the mix.

## Where the time went

This is the trace of a late report of `routing` at 1e11, by `87d7841e` on one machine, from the command's start to its last byte.

| step | seconds |
|---|--:|
| a first task, which gives up for want of a lookup's memory | 0.15 |
| a second task in a fresh executor, on one core | 0.69 |
| starting the command, and spelling the text, which began only then | 0.1 |

Its profile is flat. The kernel takes a quarter, for first touches of four copies of its 3 million runs. Decoding blocks takes 22%, and nothing else over 7%.

The second task costs more than its time. Having outgrown its memory, the job is no longer a lookup. So it needs a core and a large reservation, which wide queries hold, and it waits out their turns of two seconds and more.
We infer from the scheduler's rules that this is the mix's extra wait. No trace of it at full size was kept.

## What was changed

| change | gain by itself |
|---|---|
| A lookup plans with the memory that a second task would have had, and its reservation grows while it runs | The first task's 0.15 s, and the job stays a lookup |
| Once it has gathered 12 MB of ancestors, it is cut between totals into pieces for four threads | The reader's wait fell from 0.72 s to 0.26, for the same CPU time. The first rows leave while later pieces are made |

Twelve pieces took 0.24 s and 257 round trips, and eight took 0.26 s and 206. One task makes 26, so a thread makes about twice as many in turn as before. With a store that is 10 ms away that costs a quarter of a second, so we kept eight.

A STATS reply has one large total, and gains nothing from the threads: 0.43 s against 0.47.

| option | why not |
|---|---|
| cut the report into parts when it is planned | The plan cannot tell a report from any other reply, and a job of several tasks is no lookup |
| a faster reader on one thread | No part of the profile is large enough to halve it |
| gather one total after another, to spare the page faults | Twenty times the round trips |

## From end to end, most of the gain is gone

The figures above are of one graph. The linker has since made its epochs shorter, so the same report was timed again on a graph from each linker. Other work shared the machine, and the SHA-256 is the same.

| | the earlier graph | the later graph |
|---|--:|--:|
| the reader on one thread | 0.61 s, 28 MB read | 0.94 s, 38 MB |
| the reader on four threads | 0.28 s, 42 MB | 0.43 s, 101 MB |

| the whole command, three runs | wait, s | CPU, s |
|---|--:|--:|
| `87d7841e`, on the earlier graph | 0.81 to 0.96 | 1.2 to 1.4 |
| now, on the later graph | 0.70 to 0.81 | 2.5 to 2.8 |

So the wait fell by about a seventh, and the CPU time doubled. The report is now one task, and stays a lookup until its last milliseconds. What that gains beside wide queries has not been measured.

Two things are unexplained: why the pieces read 2.6 times what one task does on the later graph, and why the task takes 0.68 s in the command and 0.43 s in the reader alone. We suspect that pieces decode the same blocks, so a cache that they share is the next thing to try.
