# Hubs: summaries that assume a dense flow

**Decision.** Each replay guesses a hub from its own graph, and the summary says what it has assumed. Such summaries are a series of their own, and a visit that misses logs its epoch again.
[The manual](../docs/internals/hubs.md) describes the mechanism.

## The problem

Ten queries under `index` on SQLite, at 1e11 instructions, cost about 10,000 core-seconds, since each made [blocks](blocks.md) of its own. A study had shown that a forward flow soon fills some words with every source,
and that giving those one absorbing term cuts the CPU time to a third, and the summaries and the chain to a hundredth. It chose the words from one query's frontier, and shared them by intersecting two such choices.

## Who chooses the hub

| option | verdict |
|---|---|
| A query, from its frontier, with the words in the series' key | Not built. Queries must then agree on the words, through a planner that can die, and the words go stale as a guest changes its phase |
| Each replay, from a short first summary that it keeps | Built first. Crossing that summary took 16 ms on `classifier` and 100 ms on `walker`, for each replay |
| **Each replay, from samples before its span that it drops** | The key needs only a direction. The series' cuts lie one sample after each checkpoint, so nothing is restored twice |

The guess is a *knot*: a union that many earlier ones lead to, and that leads to many later ones. The hub is all words that descend from it. That gave 2,000 to 25,000 words on SQLite and Duktape, and 220,000 on `walker`.

**Wrong guesses.**

- *That the last million unions show a knot.* `walker` mixes too slowly for that, and needs 1.7 million. The window is now four million.
- *That one short sample is enough.* On SQLite, two of three hubs that came from a million instructions died out, and their epochs had 0.12 bytes an instruction, against 0.0013. So later samples run under the hub so far, and add a new knot if they are still dense.
- *That an epoch can hand its hub to the next.* Most of those words were written long before, and lack the sources that have come since. The epoch after a query's lead then missed, which took 5 s of chain on Duktape. A sample now comes in between.

## What a miss does

| option | verdict |
|---|---|
| The scheduler replaces the summary | Not built. A summary that one query misses serves the others, so two would have to cover one span |
| A task of the query's own, with cells of its own in the table | Not built. It would overlap the chain only for the first miss that is foreseen |
| **The visit logs the epoch again, and its result is the rows** | The table and the planner are unchanged. A miss is serial, so a query that has several goes back |

A plan cannot change its job's series, so it fails the job as `Redirected`, and the client submits another. That is how a damaged graph was already left.

## Backward

The study tried the mirror image on blocks. Here it is a step between lowering and sealing, so the passes are unchanged: all that leads to the knot becomes one union of its leaves, and other users of those values lose them.
The whole epoch must still be logged, so it saves less CPU time than going forward does. That is why a backward query with few sources tries going forward first.

All that comes after the knot must be kept. The forward rule put it two million unions before the epoch's end. The latest union that leads to a sixteenth of the last samples is far nearer:

| `walker` under `index` | bytes an instruction | chain, ns |
|---|--:|--:|
| ordinary summaries | 1.9 | 3.9 |
| the forward rule's knot | 0.13 | 0.47 |
| a late knot | 0.04 | 0.10 |

## Measurements

These are single runs of one engine at 3e9 instructions, in CPU time on a machine with three times as many threads as cores. So they vary by a fifth, and are on the slow side. Most figures of CPU with hubs are the wait on one core, which is no less. All are at the grain of events.
The chain is the time of crossing on one thread, without the lead, which a query logs once. Each answer had the same hash with and without hubs.

| query | CPU, ns: without → with | summaries, MB | chain, ns |
|---|---|---|---|
| `sqlite`, `index`, forward from 256 | 15 → 5.8 | 363 → 9 | 0.4 → 0.041 |
| `duktape`, `index`, forward from 256 | 14 → 4.4 | 656 → 11 | 1.3 → 0.024 |
| `learner`, forward | 8.6 → 2.0 | 178 → 9 | 0.12 → 0.002 |
| `classifier`, forward | 13 → 3.7 | 186 → 10 | about 0.3 → 0.016 |
| `walker`, `index`, forward, against blocks | 47 → 5.3 | none → 27 | 1.2 → 0.07, at 1e9 |
| `walker`, `index`, backward, against blocks | 47 → 39 | none → 116 | 1.3 → 0.10 |
| `classifier`, backward | 13 → 15 | 186 → 85 | about 0.3 → 0.079 |
| `duktape`, `index`, backward | 14 → 13 | 656 → 140 | 0.38 → 0.088 |

The chains of blocks are those [on a quiet machine](blocks.md#measurements). `classifier`'s two passes without hubs were timed together. The chains of `learner` with a hub, and of `duktape` without, are from single epochs of a prototype.

These have no hub under `index`. They keep to ordinary summaries, and the trial took the CPU time in brackets, in seconds.

| chain, ns | forward | backward |
|---|---|---|
| `routing` | 0.55, from 256 sources (0.4) | 0.06 (1.0) |
| Redis | 0.40, from 256 sources (4.0) | |
| `sqlite`, a report | | 0.15 (1.7) |
| `compactor` | 0.01 (0.8) | 0.21 (1.0) |
| `chains`, `mixer`, `skew` | at most 0.02 (0.4) | at most 0.01 (0.5) |

Under `data`, no query that we tried on `routing`, `sqlite` or Redis moved, and its trial took 0.2 to 0.9 s beside the replay. So those still share the summaries that reports need.

## Ten queries

Ten queries under `index` with 256 sources each came two seconds apart, on `sqlite` at 2.5e10 and six cores. The run was logged once, in 128 core-seconds. But two other costs were as large.

| cost | core-seconds | cause | change |
|---|--:|---|---|
| visits | 112 | A later query logged the rest of the epoch that had its sources, and epochs had up to 4e9 instructions | An epoch with a forward hub has 16,384 instructions for each union of the first sample, which is 7e8 on SQLite |
| scouts | 135 | Two backward queries scouted on, since their planner saw nobody making summaries | Under `index`, scouts that have cost a 24th of a replay call for the trial |

With both changes, ten such queries came six seconds apart on a run of 1e11 with a new seed, on eight cores. All ten kept their hubs, and the run was logged once. Their answers were not checked at this size.

| | log and seal | restore | trials | visits, with the leads | rows | scouts | all |
|---|--:|--:|--:|--:|--:|--:|--:|
| core-seconds | 535 | 29 | 12 | 55 | 5 | 43 | 679 |

The study's limit for this design was 700, and one plain replay takes about 90. Logging is four fifths, at 5.2 ns an instruction. The summaries took 425 MB, which is three times the study's figure, since each short epoch needs a sample.

A third flaw showed on one core. A replay whose lead-in had no hub logged all of `learner` without one, and a hub that died out left SQLite's epoch dense to its end. A replay now samples again in both cases,
which took `learner` from 188 MB to 9, and SQLite from 40 MB to 9.

## Without a hub

The first query to find its summaries too large turned to blocks. Each later one then saw nobody waiting for summaries, and did the same. Queries that make blocks now count too, and each one multiplies both the room that is tolerated and the price of blocks.
A first rule had any two queries share, however little the room. The simulation's `a_cramped_storm_ends_if_checkpoints_are_far_apart` then did not end, since two passes that never meet replay more than their blocks do.
The rule was not timed on a real cluster.

## How it was checked

The property tests of the passes cross chosen and arbitrary hubs, under every policy and at both grains, and hundreds of those miss. They notice all four mutants that `scripts/mutate` has for hubs.
The engine's tests and `hubs-storm` have queries that keep their hubs, and queries that go back.

A campaign of five faults with `--scouts` broke no promise. It reaches hubs only thinly: its statuses show a move to hubs and a move back, but no query ended with a hub. Its corpus lacks a guest such as `sqlite`, whose hub comes soon and lasts.

## Why blocks stay

| guest | what stands in the way |
|---|---|
| `scatter` | **It misses the target of 0.6 ns,** at 1.2 to 1.4 by blocks and over 30 by summaries. It has a hub, its pool, but no knot: the pool takes 2e8 instructions to mix at 3e9, and an epoch of 2 GB holds 2e7. A lead would also cost 250 ns an instruction, on one core |
| `blowup` | Its 4,096 corridors never meet, so it has no hub. Its summaries take 0.5 bytes an instruction, or 1.6 TB at full size |
| `routing` under `index` | It has no knot that early unions lead to. Its summaries take 0.3 bytes an instruction, and blocks cost a lone query two thirds as much |

## What is left

- **One source that lies apart spoils a hub.** A rating of a rare item on `learner` had not reached the hub after 1.3e8 instructions. A trial that nothing waits for now goes on for a 64th of the span, up to 1e9.
  A summary could instead list the entries that its hub has absorbed, and a pass would check only those. Not built. Redis would probably gain nothing, if its stray sources are read again through the hub's pointers.
- **`scatter`** needs a guess by pages, and a lead that treats untainted words as clean. Neither is built.
- **A lead is logged twice,** by the trial and by the first visit, and a new coordinator repeats the trial.
- **A backward hub still logs and lowers every union.** Collapsing in the collector would make epochs longer and cheaper.

## A wrong answer that was nearly released

The ends of a wide query take a backward pass and then a forward one, whose job is a copy of the first. That came in beside hubs, and the copy kept the leave to try a backward hub. It would then have found the sources again.
It was found by reading, and such jobs now try no hubs.
