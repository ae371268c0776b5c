# Shorter native code

**Problem.** A cold query cost 5.6 plain replays on the routing server, 8 to 10 on Duktape and 21 under `index`, against targets
of 4, 8 and 12. Logging was two thirds of it.

Figures are nanoseconds of CPU an instruction on one thread, from four fifths into each run, as the fastest of three to six
repeats of each million instructions. The machine's load was 25 to 140 on 32 cores. Only figures in one row ran side by side.

## Where the time is

First we broke the code on purpose, to bound what each design could give. None of these is exact, and none was committed.

| logging under `data`, with | routing 1e11 | routing 1e10 |
|---|---|---|
| nothing changed | 1.81 | 2.26 |
| no load from the shadow | 1.96 | 2.28 |
| returns that keep the calling convention | 1.79 | 2.16 |
| no unions | 1.71 | 2.12 |
| no unions, picks, mixed words or taking whole | 1.54 | |
| no work on terms at all | 1.33 | 1.29 |
| plain replay | 0.85 | 0.92 |

**Wrong guess.** Under load, 20 of the 69 points of samples in generated code follow a load from the shadow, so I meant to put terms
beside their words. But removing the load altogether gives nothing. That trial also changes which terms there are, so it was repeated
with no unions: 1.96 with the load, and 2.06 without. The load seems only to be the first to wait for a miss that the guest's word has too.
**So terms beside words were not built.** No one thing is dear, and the time follows the number of host instructions.

## What was kept

- **One check for the words at a base.** A rotation puts misalignment and both ends of memory into one comparison, and leaves the
  word's number, from which its slot and its untouched term are each one instruction. That code stops at a misaligned word. A second
  compilation handles those, and runs for the rest of that stride.
- **Checks last longer:** over a branch that is not taken, and over `addi` on the base.
- **A store looks at one page state,** not two. A page is *open* once the interpreter has written it. Memory has an *era*, which
  ends when it forgets its changed pages, and the shadow then closes them all.
- **The shortest encodings,** a union with one branch, and less work on the way in and out.
- **Unions that add nothing are found before the run** (`jit/src/overlap.rs`). This only spares code. Letting it feed liveness would
  be wrong: the interpreter may take over in mid-block, and would read a register that had been blurred.

| | before | the first four | all five |
|---|---|---|---|
| routing 1e11, `data` | 2.20 | 1.93 | 1.96 |
| Duktape, `data` | 1.55 | 1.27 | |
| the same, later: log + collect | | 1.15 + 0.13 | 1.12 + 0.09 |
| Duktape, `index` | 4.59 | 3.51 | |
| the same, later | | 3.33 | 3.07 |
| chains, `data`: log + collect | | 0.69 + 0.22 | 0.69 + 0.12 |

Whole cold queries under `data` on eight cores, in seconds of CPU for logging + sealing. Each pair ran side by side at a load of 90, with equal
answers. The later commit also packs its summaries tighter, which is not this page's work.

| | `932653e` | `ab4887b` |
|---|---|---|
| routing 1e10 | 35.2 + 10.6; 35.4 + 12.5 | 31.6 + 12.7; 30.9 + 12.3 |
| Duktape 4e9 | 9.0 + 1.4; 9.7 + 1.5 | 8.2 + 1.6; 8.7 + 1.7 |

So **logging takes a tenth less, and a cold query 3 to 10% less. That is far short of the targets on routing.** The ratios on a quiet machine were
not measured again, nor was a guest with many misaligned words timed.

**Giving up on collecting** now happens when it keeps five eighths, not three quarters. On the chains guest under `index`, collecting
and sealing went from 5.4 + 5.0 to 1.7 + 5.5, and the others did not move. At a half, whole queries under `index` took 7% less CPU on
routing and 12% less on Duktape. But routing's summaries grew by 4%, under `data` too, and its wait under `index` is mostly the pass through them.

## What failed

| | result |
|---|---|
| huge pages for Duktape's 5 MB of code | 1.32 with, 1.25 without |
| a union's call among the rare paths, and not in line | Duktape `index` 4.23, against 3.51 |
| the host's `call` and `ret` for the guest's, so that returns are predicted | Duktape 1.12 to 1.07; routing 1.83 to 1.86; chains 0.68 to 0.71 |
| prefetching the slot of a load whose term is dead | routing 1.96 to 2.07 |
| marking every node with no branch, a stretch at a time | collecting: routing 0.28 to 0.36; chains under `index` 6.4 to 8.9 |
| skipping clean lanes by a mask when sending | 2.7% of samples to 3.4% |
| listing a page's changed slots with no branch | collecting: routing 0.33 to 0.33; Duktape 0.08 to 0.08 |
| a shallower search for held unions when spelling out | no faster; with none, Duktape's `index` summaries are 40% larger |

These were a few dozen lines each, and were not committed.

## Why 32 cores are not 32 times one

It is mostly not hyperthreads. A loop that fills every arithmetic port took 1.6 ns at best, and its median was at most 1.7 on three quarters of 32
threads at once. Plain replay of routing, which logs nothing and touches no fresh memory, goes from 0.85 to between 1.3 and 1.4 when the machine
is busy. That points to the latency of memory. Besides, clearing fresh pages is 7 to 12% of a cold worker's samples, and each core pays it.

## Native code outside the budget

Each open recording kept its own code and analyses, 14 to 40 MB for Duktape and a policy. An idle node of 1.5 GiB held 570 MB of it, and
refused queries as over budget. The fault checker found that. Equal programs now share their code, and about 64 MiB is kept for
programs that no replay is running. The code that is in use is still not counted against the budget.

## Not tried

Of Duktape's 48 calls to log a node in a thousand instructions, 18 are picks. Some could be put off as a loose register's moves are.
Trusting the calling convention is worth 2 to 10%, but a guest that broke it would need the *previous* epoch logged again.
