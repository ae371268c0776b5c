# Compiling only what runs, and what else logging costs

## The problem

One series of 1e11 instructions cost about 600 core-seconds, so two that came together could not end within 45 s on 32 cores. The aim was a third less.

**That was missed. SQLite and Redis cost a fifth to a third less in a fresh process, and the routing server costs what it did.**

## How it was measured

`logging_costs`, an example of the passes' crate, restores a guest in a fresh process, and logs and seals on one thread. That is what a new executor does. The machine had no hardware counters, and a load of 100 to 300 on its 32 cores.
Two processes that ran side by side then differed by a tenth. **Pinned to the same core, they agree to 1%,** so all pairs below were run that way unless they say otherwise. Only figures in one row compare.

These are shares of the samples before any change. Native code was told apart by a throwaway map of what each of its bytes was for.

| under `data` | `routing` | `sqlite` | Redis |
|---|--:|--:|--:|
| native code: work on terms, mostly a load that misses | 23% | 17% | 15% |
| the first instruction of a block, where a jump's wait lands | 2% | 15% | 12% |
| rare paths and routines | 4% | 17% | 12% |
| the guest's own work, guards and branches | 15% | 11% | 8% |
| collecting and absorbing | 9% | 10% | 10% |
| clearing fresh pages | 11% | 3% | 2% |

The rest is lowering, sealing, calls and compiling. The two large guests had 10 and 16 MB of native code, and Redis had four such: with and without shapes, and with and without misaligned words.
In a real burst, analysing and compiling took 13% of all executors' time, since nearly every scout and replay began in a new process.

## What was kept

CPU seconds of the whole process, before and after both changes. Only SQLite and Redis under `data` were tuned on.

| | instructions | `sqlite` | Redis | `routing` |
|---|--:|--:|--:|--:|
| `data` | 3e9 | 14.7 to 11.6 | 16.4 to 12.8 | 16.6 to 16.5 |
| `table` | 2e9 | 11.9 to 8.9 | 14.1 to 9.4 | 11.3 to 11.3 |
| of the first row, the first two million instructions | | 0.63 to 0.14 | 1.67 to 0.07 | |

At 1e9 instructions Duktape went from 3.2 s to 2.7, and `learner` and `mixer` stayed within 2%. The summaries kept their sizes. A long-lived executor gains less, since a fifth to a half of the gain is in its first compilations.

| change, by itself | `sqlite` | Redis | Duktape | `routing` |
|---|--:|--:|--:|--:|
| **The host foresees returns,** since a guest's call is a `call` and its return a `ret`: logging, ns an instruction | 2.22 to 2.07 | 2.45 to 2.35 | 2.19 to 2.12 | 2.79 to 2.79 |
| **Only the blocks that have run are compiled:** the rest of the gain | about 17% | about 19% | about 11% | is compiled whole |

**Code that grows.** The interpreter notes each block that it is given. Once such misses have cost about as much as compiling would, the noted blocks are compiled anew, and the old code is dropped. SQLite's code settles at 1.3 MB, and Redis's at 0.8.
Plain replay, marking and watching grow in the same way. Three things came with that change, and were not timed apart:

- Shapes are found only for the compiled blocks. Liveness must still hold for every path, so it covers the whole program, but it goes by blocks and takes 8 bytes an instruction where it took about 100.
- The compilation without shapes is made only if a loop truly stays in it. Before, nearly every epoch's first block called for it.
- Where code expects misaligned words, the stack's still share one check.

| option | why not |
|---|---|
| Compile each function when it is first called, and join them through the jump table | It never recompiles, but a function's cold paths stay among its hot ones, and every call is indirect. Not built |
| Take a block that has not run to need every register | Then no analysis of the whole program is needed. But every check for an error would keep all registers alive. Not built |
| Let small programs grow too | What a replay logs would depend on what had run before it, and a seed would no longer determine a simulation. Programs of up to 32,768 instructions are compiled whole |

**A large program's summaries now differ in their bytes from one replay to the next,** since the interpreter logs some values that native code leaves out. They mean the same. But what was built on a lost summary
is kept only if the new one has the same hash, so a link that loses a worker repeats more of its work. We had not foreseen that.

The other price is a pause whenever the code is replaced, also in a live recorder. We estimate some tens of milliseconds, a few times in a run, where there was one of some hundreds at its start. That was not measured.

## What failed

| tried | result |
|---|---|
| Collecting only the pages that were written since the last collection (`summary: collect only the pages…`, which the next commit takes back) | SQLite 0.47 to 0.57 ns, and Redis 0.56 to 0.90, not pinned. Both write most of their 8 MB between two collections, and more collections keep more garbage |
| Huge pages for the code | Logging was 11 to 15% slower in two pairs that were not pinned |
| Huge pages for sealing's other arrays, which took 140,000 small faults in 3e9 instructions | `routing` 4.96 to 5.06 ns. On these virtual machines a fresh huge page costs as much as its small ones |
| Loading a byte of a mixed word with no branch | within 0.5% on four guests |
| Clearing several registers' terms with one `xor` | the same |
| The stops after all other rare paths | the same |
| Collecting only at twice the roots (`summary: wait for twice as much garbage…`, later taken back) | It took 3% off SQLite and 1% off Redis, and four times gave little more. But it added 12% to `learner` and 8% to `mixer`, which we had not tuned on |

Those that name no commit were a few dozen lines, and were not committed.

**Wrong guess.** We took the scan of the shadow for most of a collection, since SQLite's database sounded large. It is the roots' lanes and the survivors.

## What stands in the way on `routing`

Its code has 170 kB, and its logging waits for the guest's heap. A fresh process spends a fifth to a quarter of its time in the kernel, at about 2 s for each GB that it touches for the first time. So more memory is not cheaper:

| the logger's budget, for 3e9 instructions | summaries | MB of them | peak, MB | ns an instruction |
|---|--:|--:|--:|--:|
| 800 MiB | 6 | 288 | 855 | 5.20 |
| 1,300 MiB | 3 | 239 | 956 | 4.86 |
| 2,600 MiB | 2 | 232 | 1,673 | 5.84 |

Replays at full size seal about 1.1e9 instructions, which is the middle row, so nothing was changed. Outside native code, no function has over 5% of the samples. A third less would need less in a summary:
no outputs where the query has no sinks, which a study put at 13%, and no index for going forward. Either would keep later queries from sharing the series.
