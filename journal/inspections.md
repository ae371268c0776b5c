# The front runs no guest, and its pools add up

**Problem.** Queries had moved into executors, but explanations and three views still replayed guests in the process that holds the keys. Each kind had a quarter
of the node's memory on top of the pool, and a view that had begun could not be stopped. Explanations had a scheduler of their own, with its own call between nodes.
Beside them, the limits of the server's pools added up to 44% of a node's memory, where an eighth was set aside.

## Inspections

| option | against it |
|---|---|
| a method and a kind of work for each | The scheduler would know of paths, variables and the API's types, and change with each new view. |
| executors that the front starts beside the pool | A sandbox, but a second budget and a second order, which is what the rebuilt scheduler was to end. |
| one job for each call | Such a job runs on its own node, so a value that moves in every epoch would have one node's cores. |
| **one job with a list of opaque requests, one task each** | chosen: about 30 lines in the scheduler, and no new constant |

The job's answer is the tasks' texts in order, so delivery, retries and back-pressure came with it. A second attempt goes on from the byte that the first had reached, so a finding
must be a pure function of its request. The tracer used to size its log by the memory that it was given, which can change the path. The request now names that size.

An inspection starts as a `lookup`, with its guest's memory and 32 MiB. Its job's span is one checkpoint's, so the usual rule sends an explanation that replays many epochs to `bulk`.
The view of decisions had a replay beside the rows. An executor now lists every decision of the range, and the front joins the two streams.

By hand: a request for a crash was dropped 0.5 s into its replay, and 0.15 s later its executor was gone.

## The front's memory

| option | against it |
|---|---|
| set aside all that the pools could take | A replay would lose a third of its memory, and so seal more epochs, for limits that only an attack reaches. |
| one ceiling over all pools | A stream that holds buffers would wait for parts which its own buffers keep out: [the deadlock that split them](fair-shares.md). |
| make a large answer wait for its first parts | Its suspended tasks keep their reservations, which the answer that holds the parts may need. |
| **smaller pools, sized in one table, and the rest to the engine** | chosen |

| a node of | the engine had | has |
|---|---|---|
| 32 GiB | 87.5% | 85% |
| 4 GiB | 87.5% | 66% |
| under 3.6 GiB | 87.5% | 62.5%, and a warning that the pools do not fit |

An answer had eight parts of its own, and now has one and borrows the rest. Two things are still outside every pool, and [the known issues](../docs/known-issues.md) list them.

**A wrong guess:** that open recordings could simply have less. SQLite then failed to open on a node of 4 GiB, since its weight was over 128 MiB. That weight included an estimate of its native code,
which the front no longer compiles. Only an executor's reservation counts it now.

## Under a control group

`contrail-bench isolation` puts each node in a group of its `memory`. With neighbours of 1e9 instructions under `data` and `index`, on a busy machine:

| nodes | neighbours | the most resident | killed by the kernel |
|---|---|---|---|
| two of 4 GiB and one core | `blowup`, `learner` | 648 MB | 0 |
| two of 1 GiB and two cores | those and `compactor` | 469 MB | 0 |
| two of 1 GiB and one core, with one group lowered to 100 MiB by hand | `blowup`, 5e8, `data` | 190 MB | 10, and the run missed its target |
