# Native code for replay and logging

**Problem.** With the interpreter, logging took 119 of a cold query's 198 CPU-seconds at 1e10 instructions, and recording
1e11 took seven minutes. Generated code must still stop at any instruction, fault exactly, and confine a hostile guest.

**Choice: fast paths only.** Native code stops *before* anything rare, and the interpreter runs to the end of that block.
Calls, faults, the first store to a page, accesses across a shadow line, unknown jump targets and cuts all go that one way.
There are no signal handlers, and the generator holds no second definition of a fault. We use dynasm and not Cranelift
because the hot path is taint code that we want to lay out ourselves; Cranelift was not tried.

A whole program is compiled at once, per policy, and kept for as long as its recording is open.

**Dropping taint work.** A register's tags are *dead* if no path takes them to memory or to an indirect jump. That assumes
nothing about the guest, so it needs no fallback, and it holds across a cut: a summary is exact for every location that can
still affect an answer, which is slightly less than the design's "every register".

**Shapes.** After arithmetic a register's four lanes are equal, and after a byte load three are clean. Knowing that, the code
keeps one tag. Shapes flow between blocks, so an epoch that starts inside a loop may not fit them, perhaps for hours. A second
compilation with no shapes at block starts serves such a loop, and is made only when first needed.

## What each option gave

Nanoseconds an instruction, one thread, 5e8 instructions from two thirds into the run, second or third repeat on warm memory.
Other work kept the machine's load at 35 to 55, and figures moved by up to 30% between runs; each pair ran side by side.

| | routing, 1e10 | Duktape |
|---|---|---|
| plain replay: interpreter; native | about 4; 1.0 | -; 0.35 |
| logging `data`: interpreter (a whole run, busier machine); native | 10; 3.8 | 13; 1.6 |

| option | before | after | kept |
|---|---|---|---|
| one tag for a register only ever used whole: routing `index`, unions an instruction | 0.354 | 0.285 | yes |
| the same, `data` on Duktape | 0.018 | 0.013 | yes |
| expecting `memset`'s computed jump: Duktape `data` | 1.75 ns | 1.60 ns | yes |
| no shadow for lines that are only read: routing `data` at 1e10; at 1e11 | 3.8; 5.1 ns | 3.3; 4.0 to 4.6 ns | yes |
| the same on Duktape | 1.5 to 2.1 ns | 2.2 to 2.5 ns | yes: routing is the main job, and `copy` did not move |
| assuming that returns keep the calling convention: routing; Duktape | 3.8; 1.5 ns | 3.6; 1.3 ns | no |

The last was measured as an upper bound, with a three-line change that is not exact, so it was never committed. An exact
version needs a way back when a guest breaks the convention, also in the epoch before. It cut unions by 30% and time by 5 to 10%.

**Wrong guess.** The spike logged at 1.2 ns, so I expected the cost to be in unions. On the routing server only 0.03 unions are
logged an instruction, and `copy`, which logs none, still costs 2.7 times plain replay. Half of the samples fall on a dozen
loads from the shadow. It is cache and TLB misses: the shadow is four times the size of a heap that already misses.

**Since then** the shadow has come to hold [one term for a word](word-shadow.md). That page also shows that this guess was only
half right, and that a clean `sp`, which I had meant to try next, does not help `index`. Later the code was made [shorter](shorter-native-code.md).

**Testing.** Besides the structured random programs, there are "soups" that jump to each of their own instructions, also
between the halves of a far call. Native code must match the interpreter's state, and the oracle's answers, at random cuts.
`CONTRAIL_SEEDS=12000` (24,000 guests) passed. Even so, `scripts/mutate` found two holes. No test moved a base register out of
memory in mid-block, so a guard that outlived its base went unnoticed. And native code had come to hide the interpreter's own
taint rules from the engine's tests. Guests that stray over the edges of memory, and a run without native code, now catch both.

## Programs of any size

Only the code within 4 MiB of the entry point was compiled, and the kit puts that point near the end. So CPython with its libraries was interpreted, with no word of it.

| option | why not |
|---|---|
| Raise the limit | A segment may hold 256 MiB of constants, and each listed word costs about 300 bytes. |
| Compile only the pages that have run, and again when more do | It would shorten the start too, and is the next thing to try: a first question about a Python run spends about 20 s of CPU on compiling. But code that is in use would have to be replaced, and a branch to a page that is not compiled makes every register live. |
| **Windows of up to 8 MiB, each compiled when it is first reached** | Chosen. It depends only on the program, and a program of up to 8 MiB is compiled just as before. |

A larger program is cut where its code meets its constants, which are told apart by whether 64 KiB hold a `ret`. That choice costs only time if it is wrong. A jump between two windows returns to Rust.

**A short run of a large program is not compiled.** A question about a Rust run of a million instructions took 3 s, nearly all of it for compiling. A recording now tells its replays to interpret if it has under 64 instructions for each word of a program of over 256 KiB.
The two cost the same at about 450, so this covers only the clear cases.
