# Overlapped hops

**Problem.** On real machines a warm REPORT at 1e11 instructions took longer on 256 cores than on 32: each of 339 epochs waited about
26 ms for the one before. A backward pass under `index` took 0.45 s for each epoch of 2e9. This goes on from [cheaper-hops.md](cheaper-hops.md).

**How it was measured.** The machine had a load of 40 to 150, so waits on it meant little. A throwaway driver ran the real peers and
steps over real summaries on one thread, and charged each step its CPU time on a simulated clock. Nodes had 8 cores, a message took
0.5 ms and 5 ns a byte, and helpers were nearly perfect, which flatters the serial chain: it gave 5.7 s where real machines took 8.8 s.
**Figures are from that model, one run each, unless they say otherwise.** Every pair had the same digest.

## The design

A frontier is now a stream of parts, whose union it is.

- What passes through an epoch at one address owes nothing to any other. So it is cut by address into a *batch* of parts, of about
  12,000 runs each. They follow one another down the chain, and at any moment each is at another epoch or on another link.
- When a batch has passed an epoch, what it brought is swept there, at many epochs at once. What that makes leaves with the next batch.
- Only the *last* part waits for a sweep at every epoch. When much of it passes through, that becomes a new batch.

So the serial work is the flows that cross more epochs than there are batches. A narrow frontier is just a last part, as before.

**Exactness.** How a frontier is divided depends on the cuts, which is why this was left on paper before. But every part of any
attempt is true, and only completeness is at stake. So each attempt stamps its parts, and an epoch that meets a new stamp starts again
under a new one of its own. The simulation's storms use parts of one run. They missed one mutant, which joins two attempts' parts, so that has a test of its own.

**Claims.** If one set among the arrivals includes all the others, it is swept first, and later sweeps skip what it reached. Under `index`
that is what lets a second batch cost only what is new.

## What it gains

Routing server. Each cell is the seconds until the chain ends, and the CPU of all passes. Both columns have claims.

| query | instructions | epochs | changes of node | serial | overlapped |
|---|---|---|---|---|---|
| one REPORT, bytes | 1e11 | 785 | 392 | 10.7, 34 | 3.1, 47 |
| | | 785 | 98 | 4.4, 15 | 1.7, 22 |
| | | 785 | none, 32 cores | 2.5, 12 | 1.8, 16 |
| | 1e10 | 785 | 98 | 1.3, 2.6 | 0.64, 3.5 |
| | | 3,138 | 98 | 3.1, 5.6 | 1.4, 6.8 |
| | | 3,138 | none, 32 cores | 2.7, 4.3 | 1.4, 5.1 |
| one output under `index` | the last 3.2e10 of 1e11 | 16 | 15 | 3.8, 21 | 2.1, 27 |
| | the last 9e10 | 45 | 44 | not run | 2.9, 90 |
| all-to-all | 1e10 | 60 | 29 | 6.5, 51 | 2.4, 53 |
| | | 60 | none, 32 cores | 2.6, 42 | 2.1, 49 |
| a window | 1e10 | 46 | 22 | 0.52, 2.2 | 0.31, 2.7 |

Under `index` the serial part of a hop falls from 250 ms to between 8 and 50, after some ten epochs in which the batches form.
All-to-all's whole wait fell from 7.6 s to 4.3 s on 30 nodes, and stayed at 3.7 s in one process, where harvests fill the cores.
On the `chains`, Duktape and skew guests, all-to-all's frontier is seldom or never wide enough to be divided, and nothing changed.

**On the real engine,** in one process with 32 jobs at 1e11 and a load of about 170, a warm REPORT fell from 1.7 s to 0.65 s at event grain
and from 3.1 s to 1.2 s in bytes, against `932653e`. Other warm narrow queries took 0.02 s. That load also slows a cold query, so it
does not settle whether a REPORT is within a twentieth of one.

**The price** in these is up to 45% more CPU in the passes, and up to a quarter more bytes (a half under `index`), since batches may hold the same location.
The model missed one more cost. Each step that is not urgent started a thread, and a window over 389 epochs now has 22,000 steps. Keeping
those threads took it from 20 s of CPU to 15.

**Narrow frontiers** were never the trouble. A planted incident over 100 nodes costs 0.04 ms an epoch, and 0.1 ms a change of node beyond
the message's own delay: 0.09 s for 800 epochs in blocks, 0.5 s if each is on another node, and 0.18 s and 2.1 s for 3,200.

## At full size

On 792 real cores at 3e12 instructions, with `4147d51`, a warm REPORT took 4.5 s over 920 epochs, and warm narrow queries 0.4 to 1.3 s.
A backward pass under `index` ended after 146 s. On 6 real workers, over 1.38e11, that pass had fallen from 30 s to 12 s. Two queries
showed faults that no smaller run had. **The second remedy was measured only in the model.**

- *A window* had given 53% of its sinks after 272 s, at about 1.5 s an epoch on one core. Claims were to blame. Its last part is some
  2,000 running totals with huge sets, and looking among them for one that includes the rest took 400 ms a summary, where the sweep takes 6.
  The search was limited by the number of sets, and is now limited by their size (`2c0c8c6`). With 12 million source events and 18 epochs of 4e9,
  the chain fell from 43 s to 8.7 s, against 13.8 s for a serial one. On 256 real cores the whole window then took 120 s, cold.
- *128 inputs to 20,000 outputs* took 40 s, and 330 s of CPU in passing parts on. At 1e11 its forward frontier stayed under 24,000 runs, which
  was too few for a batch, though every epoch had to sweep it. A batch may now have 3,000 (`922e85e`). That took this query from 2.3 s
  to 1.9 s, against 2.5 s serially, and a forward one from 256 inputs at 1e10 from 1.2 s to 0.74 s. So it **gains little, for twice the CPU** of
  a serial pass. Probably that is because, in pruning, each batch is held against all of a summary's entries.

A third is open. With `19bd4a8` on 256 cores, all-to-all's pruning crossed 365 epochs in 33 s. Then its coordinator fell silent, and that node's
epochs were cut into 480 small ones elsewhere. From the 60th second on, the pass crossed one epoch a second and kept 8 cores busy. At
`4147d51`, on 792 cores, all of it had taken under 120 s. Suspects are the smaller batches of `922e85e`, and batches that never merge. We kept no logs.

## Options that lost

| | measured | so |
|---|---|---|
| one batch, with all that sweeps make left to the last part | REPORT at 1e10, 25 nodes: 0.51 s, against 0.42 s. The last part grew to 1.4 ms a hop | what is made rides with the next batch |
| parts of 8,192, 16,384 or 32,768 runs | REPORT at 1e11, 340 epochs: 1.6, 2.2 and 2.7 s, for 25, 22 and 21 s of CPU | 12,000 |
| a batch whenever the last part is large (`c5b6029`) | forward under `index`: 8.9 s became 11.1 s, and 29 s of CPU 88 | never there, and elsewhere only if it is four times what a sweep makes |
| no overlap under `index` at all (`10fa8df`) | 250 ms for each epoch of 2e9 | easier terms where there are claims |
| at most 2, 3 or 5 batches under `index` | a last part of about 100, 50 and 14 ms; with 6 it grew back to 50 ms in 45 epochs | up to 24: 13 ms after 52 epochs of 8e8 |

A base that is sent to each node once, and then only its holes, was weighed on paper. It would save the packing, which is two fifths of the CPU
when nodes change often. But it needs a broadcast, and leaves every sweep on the chain.

## What is left

- An epoch with any summary on the disk takes its frontier whole, since it would otherwise read that again for each part. The
  batches then have to form anew.
- A forward pass under `index` is still serial. So is a frontier of few runs and large sets, as on the `chains` guest.
- REPORT's launch takes 0.25 s on one core, and nothing can start before it.

## Wrong guesses

- *That passing through was all that had to overlap.* The little that sweeps make soon added up to a wide frontier of its own.
- *That `index` could not gain.* It did not with epochs of 8e7 instructions, and gained little while a flow needed one more batch
  for each *summary* that it crossed. A sweep now goes straight through all of an epoch's summaries.
- *That a window at 1e10 stands for one at 3e12.* Its sets are three hundred times smaller.
- *That a wide query's large sets would suffer from being packed a part at a time.* All-to-all sent slightly less.
