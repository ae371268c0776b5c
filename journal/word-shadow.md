# One term for a word

**Problem.** Logging cost three plain replays under `data`. Under `index` a cold query cost 35, and its summaries would have
taken 6.6 TB at full size. A fifth of the expected queries are under `index`, and their replays were nearly half of the
benchmark's CPU time. The shadow had a tag for each byte, in lines behind a directory.

Figures are nanoseconds of CPU an instruction, on one thread of a busy virtual machine, from two thirds into each run. A run was
repeated three to five times, and the fastest time of each million instructions was taken. Old and new ran side by side.

## What was wrong with the guesses

- **"Under `index` it is `sp`."** Starting each epoch with `sp`, `gp` and `tp` clean, which is not exact, took routing from 0.30
  unions an instruction to 0.28, and left Duktape at 0.36. The real cause was lanes. A word that the epoch found has four different
  tags. Moving it through an address made four unions at the load and four at the store, and using it as an address made three more.
- **"Under `data` it is the shadow's size."** A shadow a quarter as large, with no directory, took only a tenth off. The blocks
  that chase pointers still take twice their plain time: the word and its term are two misses, and there are fewer guest
  instructions in the processor's window. Only keeping terms beside their words would mend that, and the guest's memory would no
  longer be flat. Not tried, and [a later trial](shorter-native-code.md) says that it would gain little.

## The design

One 32-bit *term* names all four lanes of a word or register (`epoch/src/live/term.rs`). One lane of it, or the union of its
lanes, is arithmetic. A union of two terms is one node whether or not their lanes differ, and so is a mask or a shift. A word
that is written by bytes gets four terms of its own. Lanes are spelt out only when sealing, for what has survived, and a lane
is then "a base, and what all four share", so a long chain of copies is spelt out once.

| 5e8 instructions: log + collect + seal, and bytes of summary | a tag for each byte | a term for each word |
|---|---|---|
| routing 1e10, `index` | 5.6 + 1.9 + 7.6, 0.90 | 3.5 + 0.2 + 4.0, 0.75 |
| routing 1e11, `index` | 5.7 + 1.9 + 8.0, 0.98 | 4.0 + 0.5 + 8.4, 0.80 |
| Duktape, `index` | 9.8 + 2.0 + 9.1, 0.89 | 4.7 + 0.7 + 7.6, 0.52 |
| chains, `index` | 10.4 + 10.9 + 44.8, 4.16 | 3.7 + 3.7 + 10.6, 0.52 |
| skew, `index` | 2.6 + 0.4 + 1.2, 0.06 | 2.1 + 1.0 + 1.6, 0.11 |
| blow-up, `index` | 3.2 + 0.6 + 29.2, 2.55 | 3.2 + 4.3 + 31.4, 2.39 |
| routing 1e11, `copy` | 2.2 + 0.0 + 0.2 | 2.3 + 0.0 + 0.3 |
| blow-up, `data` | 1.5 + 0.3 + 13.7 | 1.7 + 0.9 + 18.3 |
| **1e9 instructions, after the last two changes below** | | |
| routing 1e11, `data` | 2.7 + 0.0 + 0.7, 0.13 | 2.4 + 0.1 + 0.9, 0.14 |
| Duktape, `data` | 1.7 + 0.1 + 0.2, 0.03 | 1.5 + 0.1 + 0.5, 0.04 |
| chains, `data` | 1.0 + 0.1 + 0.6, 0.06 | 0.9 + 0.2 + 0.7, 0.06 |

So `index` gains, and **`data` is a tie**: what logging saves, spelling out spends. It was kept for `index`, and for memory. The byte
shadow is last in the parent of commit `0b64be0`.

Four guests written for the comparison gave the same answers both ways. Their seconds of CPU, on one core, also include other
changes to sealing:

| | `data`: old, new | `index`: old, new |
|---|---|---|
| SHA-256 | 8.7, 11.2 | 12.2, 13.5 |
| LZ matching, with misaligned loads | 0.6, 0.5 | 1.1, 1.5 |
| Base64 and a CRC over a ring of bytes | 9.3, 4.9 | 10.9, 6.8 |
| random words of a 500 MB table | 7.3, 4.9 | 7.6, 5.1 |
| the same, on two cores in 2 and 3 GiB | 6.5, 10.1 | 7.4, 10.9 |

The last row is a price. The shadow now costs a page for a write and not a line, so a guest that scatters its writes ends its
summaries sooner when memory is short. Another is that an event may have 368 MiB and not 768.

## What was tried on the way

| | result | kept |
|---|---|---|
| a node for each byte in a register that crosses into a block of unknown shape | 0.26 nodes an instruction in the skew guest's search loop | no |
| instead, such a register is *loose*: its mask lies beside its term | 0.003 | yes |
| the shadow 2,112 bytes out of step with memory, against stalls on equal low address bits | `copy` on chains: 0.70 and 0.80 ns to 0.59 and 0.61; routing unchanged | yes |
| unions with no branch and no table of recent ones | routing 2.66 + 0.35 to 2.68 + 0.90; Duktape 1.32 + 0.06 to 1.28 + 0.15 | no |
| assuming that returns keep the calling convention, which is not exact | routing 2.66 to 2.55; Duktape 1.32 to 1.18 | no |
| the words at one base share an alignment check and an address (`6e5decf`) | `data`: routing 2.04 to 2.02, Duktape 1.40 to 1.37, chains 0.90 to 0.85 | no |
| collecting old nodes too whenever they had grown by half | 4.3 ns on blow-up under `index`; now only while it frees half | no |
| not marking old nodes again before spelling out | with the row above, routing's sealing went from about twice the old to 1.35 times | yes |
| when the budget is full, ending the summary unless a quarter of the roots' worth is young; it was 1/64 | 4e9 of routing in 1,500 MiB: collecting 0.44 to 0.30, the same size | yes |

**A bug that the simulation found.** The shadow keeps its pages from one epoch to the next, and at first they counted against the
budget. So where a summary ended depended on what the thread had done before, and a seed no longer determined a run. Small budgets
now count a bound that depends only on the epoch.

## Dense graphs

The skew guest's cold query at 1.7e10 had gone from 62 to 184 core-seconds of sealing on 32 cores. **That gap did not appear on
four cores in 12 GiB:** logging and sealing took 30.5 + 50.9 s with a tag for each byte, and 22.8 + 63.0 s with terms. The run on 32
cores was not repeated, so its cause is not known. The likeliest is fresh memory. The dear phase is now shared among more cores,
each touches about 600 MB to seal it, and clearing those pages was a tenth to a fifth of a thread's samples, and over a third on blow-up.
Spelling out was a quarter of the samples, and the rest was the sealer, at about 3 edges an instruction.

Samples of `perf`, on one thread, with old and new side by side:

| change | what was counted | before | after |
|---|---|---|---|
| four consecutive unions need no listed base, and lanes stay in registers | skew: spelling out | 4,400 | 3,600 |
| a collection that keeps most is next tried on eight times as many nodes | skew: collecting, in ns an instruction | 8.8 | 4.0 |
| looking for unions to save rests while it saves under one in 16 | blow-up: spelling out | 2,900 | 2,100 |
| a full dense graph is marked, and its garbage is not spelt out | routing, `index`: spelling out and marking | 5,400 | 4,600 |

A marked graph that is half dead is collected, and goes on. And the limit that terms set had been put on weight, at a quarter of the
old limit on unions, so no amount of memory could hold one round of the skew guest's rebuilding. It is now on nodes.

Whole cold queries on two cores, side by side on a busy machine, with equal answers. Seconds of CPU for logging + sealing, and MB of summaries:

| | before | after |
|---|---|---|
| skew 1.7e10, in 6.4 GB | 20.4 + 59.0, 1,658 | 18.3 + 55.6, 1,656 |
| the same, in 48 GB | 21.2 + 58.9, 1,644 | 24.9 + 5.0, 249 |
| blow-up 1e9 | 2.2 + 9.0, 241 | 2.4 + 8.3, 238 |
| Duktape 1e9, `data` | 1.65 + 0.22 | 1.76 + 0.20 |
| Duktape 1e9, `index` | 6.7 + 6.1, 260 | 7.1 + 5.7, 261 |
| routing 1e10, `data` | 24.6 + 7.9, 981 | 25.0 + 8.1, 1,005 |
| routing, part of it under `index` | 10.2 + 12.5, 654 | 10.9 + 11.9, 654 |

So with ordinary memory **only 4 to 7% came back** on the dense guests, and the others are a tie. SHA-256 was not measured again.

**Tried and dropped** (`7417e77`): ending a dense summary early while a logger's memory is fresh, at a weight that grows with what it
has sealed. It halved the peak on the skew guest, from 615 to 291 MB, with no clear gain in time. But it cannot know that a table will
be rebuilt: at 1e9 it made that guest's summaries five times larger, and blow-up's a fifth.

**Tiny epochs.** Sealing one cost about 250 µs, in clearing and scanning every bucket. Only the buckets in use are now visited, and
the table of recent unions is sized to the log. An epoch of 300 instructions takes 17 µs.
