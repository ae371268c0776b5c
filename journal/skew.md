# Skew: cuts, stealing and handovers

**Problem.** One dear epoch or one slow machine held a query up while every other core idled, and the cure so far was three
epochs a core. The targets are that a tenfold epoch or machine adds at most 30% beyond its extra work shared evenly, and a
killed worker at most 50%.

Simulated times come from `simulate dear-epoch`, `slow-machine`, `late-kill` and `late-pause`: logging at 0.6e9 instructions a
second, plain replay at 1.5e9, 0.4 s to restore and as much to seal, and passes that cost nothing. Real times are from a busy
machine, so only their CPU seconds can be trusted.

## The design

- **A replay's end can be brought forward** while it runs, and the stock keeps sealed *pieces*. An epoch is whatever pieces
  cover it. That one device gives tails to idle cores, and lets a dear replay [give way](isolation.md).
- **Costs are watched, not predicted.** Each tick is charged to a replay's stage. A cut is the best of 64 even ones and the
  checkpoints, and is made only if it saves 0.3 s and half of what the thief spends before it logs.
- **The worker decides what leaves it.** Fifty queries may share a replay, and their coordinators would each move it somewhere
  else. So they only name idle workers, and all follow the worker's handover by cutting their epochs anew.
- **A second copy** is for a machine that is slow at both restoring and logging. Slow logging alone may be the guest's doing.

## One epoch a core

A cold narrow query on the routing server, 1e10 instructions on 8 cores:

| epochs a core | restore | log | seal | summaries | wait |
|---|---|---|---|---|---|
| 1 | 1.7 s | 38.5 s | 8.2 s | 1,435 MB | 7.3 s |
| 3 | 5.3 s | 40.5 s | 10.0 s | 1,798 MB | 9.0 s |
| 9 | 13.9 s | 38.5 s | 12.4 s | 2,398 MB | 11.1 s |

Simulated, 1e11 instructions on 4 nodes of 8 cores, as the median wait and what it adds to the ideal:

| | three epochs a core (12 seeds) | one (96 seeds) | worst of the 96 |
|---|---|---|---|
| no hindrance | 8.7 s | 6.5 s | |
| a dear epoch, which is three times as long with one | 10.6 s, +10% | 10.3 s, +23% | +35% |
| a slow machine | 13.0 s, +14% | 10.1 s, +20% | +27% |
| a kill in the last 15% | 11.8 s, +36% | 9.6 s, +47% | +57% |
| a pause of 1.5 s in the last 15% | 9.9 s, +15% | 7.9 s, +22% | +52% |

One epoch a core has the worse ratios and the shorter wait in every row, so it was chosen. It costs a pass that dies out early
a whole wave, which the slowest queries never gained from. Cuts also allow for the plain replay from their checkpoint: with 720
checkpoints and 800 cores, 720 aligned epochs took 8.2 s where 800 even ones took 11.2 s.

The `skew` guest, 4e9 instructions on 8 real cores, took 10.9 and 13.4 s with fixed cuts, and 7.7 and 7.3 s with stealing. The
machine's load was about 120, so that shows a gain and not its size.

## What the traces showed

With one epoch a core the targets failed at first: +30%, +53% and +53% at the median. Each of these was a fault of the design.

- A slow machine counted its unfinished sealings as cheap ones, and kept slivers that took it 4 s to seal.
- Eight lost epochs went whole to three nodes. They are now cut anew, a part for each core that is left.
- A node offered a core and then used it for a tail of its own, so what it was handed waited a whole wave.
- Cores that came free one by one split what had been helped already, while a longer replay elsewhere got nothing. They now
  count those about to come free, and leave alone what has under 60% of the query's longest time to go (80% and 90% did
  about as well).
- A worker that was given up on was sent empty orders, and dropped all that it could have had back.

## A second round

Each figure is the simulated wait for each second of the ideal, as the median and the worst seed, before and after that one change.

| change | scenario | before | after |
|---|---|---|---|
| A worker that is still restoring borrows the median worker's pace. It had asked for no help until it knew its own, which was the benchmark's "fixed 2 to 3 s". | `slow-machine --tenths 2` | 2.31, 2.36 | 1.32, 1.53 |
| A restore that is far overdue gets a second copy elsewhere. | `stuck-restore` | not run | 1.21, 1.26 |
| Lost epochs are cut over idle cores on a large cluster too. | `late-kill --large` | 1.52, 1.60 | 1.44, 1.49 |
| No tail is taken from a replay that ends before the longest one that gets no help. | `late-pause` | 1.21, 1.43 | 1.22, 1.28 |
| A handover carries the pace. | `dear-epoch` | 1.22, 1.36 | 1.19, 1.28 |
| A replay says what its graph will take to seal, and that counts in its pace. | `dense-epoch --tenths 2` | 1.60, 1.94 | 1.43, 1.59 |

The skew guest's wait on a quiet machine is now 1.22 times its CPU shared evenly, from 1.74. **That is not a shorter wait:** it rose
from 6.3 to 9.5 s, since other changes took its sealing from 62 to 184 core-seconds, and more work is easier to share.

Tried in the simulation for no gain, and not committed:

- Offering cores 0.3 s before any is free: a dear epoch went from 1.22 to 1.34, and a late kill from 1.47 to 1.66.
- Reporting a free core at once, and not at the next heartbeat: 1.20 against 1.19.
- Sealing whenever 0.4 s is owed, and not only when memory is full: 1.47 against 1.43.
- Waiting to cut while a replay is still slowing down: 1.24 against 1.22.

Forking a running machine for a helper was not built. It serves only cores of the same node, and in the traces those were busy
when help was needed.

## Misses

- At 3e12 instructions on 800 cores (8 seeds), a dear epoch adds 42% at the median and 61% at worst. The whole wait is 8.3 s there,
  and plain replay to the far end of one checkpoint's interval takes 2.8 s. Only closer checkpoints, or sending a running machine's
  state, would mend that.
- On a query of 2 s, a dear epoch adds 45%, a slow machine 32% and a late kill 63%, since restoring and sealing once more take 0.8 s.
- **On 128 real cores stealing gains little.** A cold query at 1e11 took 5.5 to 6.0 s, 5.9 s with fixed cuts, and 3.0 s if its CPU were
  shared evenly. A helper's restore takes 0.55 s, so the late ones end the wait. And each tail on another node costs every later wide
  pass two crossings of the network.
- Nodes outside a query's 800 cores replace lost workers, but take no tails.
