# Absorbing the unions that add nothing

## The problem

`learner` left 1.3 bytes of summary for each instruction, and 1.8 late in a long run. At 3e12 instructions that is 5.4 TB, on 2.5 TB of disks, and its serial chain would take up to 105 minutes.
A training step reduces 32 weights to one error, and adds that back to each weight. All 32 results then have the error's set, but each got a node of its own, and the next step united all 32 again.

## What was built

After a collection has dropped the dead nodes, one more sweep remembers for each term the newest union that it went into. If those pointers lead from a union's older operand to its newer one,
the union is the newer operand, and is dropped. Every entry of the table is a true statement, so a collision costs a chance and never a row. The shadow gets the surviving terms.
That matters more than the dropping: native code then finds the 16 weights of a vector equal, and logs nothing for their sum.

A prototype had shown the gain. These were added to it:

| change | why |
|---|---|
| A uniform term also absorbs one whose lanes are apart | A word that is read from the epoch's start has its lanes apart. It needed a fix in `collect.rs`, since sent bytes step through lanes that may now have merged. |
| A collection that absorbs under an eighth skips the next 1, 2, 4 and up to 32 | The prototype cost `blowup`, and routing under `index`, about 5% for nothing. |
| Only a collection that has tried to absorb can find a log dense | Otherwise skipping would end all collections. |
| A dense log is sampled again after eight samples' worth of nodes | The verdict used to last for the epoch. A sample is collected by itself, and the nodes before it are left as they are. |
| Sealing absorbs what is still young, unless absorbing has been poor | A collection scans the written pages, so with a large heap they are rare. It also means that most epochs of the property tests are absorbed. |
| The tables shrink with the log | Scouts seal thousands of tiny epochs. |

These were not timed one by one.

## The harder guests

`classifier` was written to shrink the gain. Its model has 256 MB at 1e10 instructions, so an epoch meets most rows only a few times, and the first meeting of a row costs 16 unions whatever is absorbed.
`walker` under `index`, and `scatter`, are there because absorbing does nothing for them. They need [blocks](blocks.md).

## Measurements

CPU seconds of logging and sealing, and megabytes of summaries, at 2e9 instructions. These are single runs on a busy machine, in a build with no link-time optimisation. The answers were the same.

| | before | after |
|---|---|---|
| `learner` | 84 s; 2,582 MB | 21 s; 121 MB |
| `classifier` | 82 s; 2,970 MB | 44 s; 286 MB |
| `walker` under `data` | 2.7 s; 33 MB | 2.7 s; 33 MB |
| `walker` under `index` | | 151 s; 3,409 MB |

On a quiet machine at 1e10, against 0.1.0, `learner`'s summaries were 21 times smaller and its CPU time 7 times less ([the benchmarks](earlier-documents/benchmarks-in-detail.md#dense-guests)). Sparse guests paid in core-seconds, run by run:
`routing` 0, 13 and 4%, and `sqlite` 1, 10 and 10%. That compares two whole builds, so absorbing's own part of it is not known.
