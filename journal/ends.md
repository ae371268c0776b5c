# Asking only for the ends

**Problem.** `sources`, `sinks` and the page's picture reduce an answer to the inputs and outputs that take part. But they first had all of its rows made.
Under `index` the rows of a window grow with the square of the run: 11.5 MB of text at 3e9 instructions, and 2.5 GB at 1e10. So no such question could end at full size, though its ends have only a few million runs.

**Decision.** A query may say `"ends": true`, and [its answer](../docs/spec/questions.md#3-the-ends) is then two ordinary rows.

## The form of the answer

| option | verdict |
|---|---|
| a new kind of result, with counts | Not built. Storing, hashing, resuming, streaming and each client would need a second path |
| a row `sink⇥0` for each sink, and a second query for the sources | Not built. All-to-all would have a billion rows, and about 10 GB of text to hash |
| **row 0 has the sources, and row 1 the sinks** | Chosen. Delivery is unchanged, and the views count these rows by channel, time and field as they do any others |

A query that asks for one end alone would halve the cost without a graph. It was left out, since every view shows both.

## Finding them

The ends are two unions, so a job may repeat what another gave. `Run` unites whatever comes, and starts from the beginning after any change of method.

| the query | its jobs |
|---|---|
| narrow at either end | its rows, as before. So it keeps its scouts, and the graph's index |
| wide, with no graph | a backward pass and then a forward one, each with one name for all its seeds. Pruning did that already. Over blocks, all seeds share one strand, so a wide query can now use blocks |
| wide, on a graph | each part marks the nodes that hold a source, and then those that its rows reach |

These are CPU seconds of the graph's reader for `routing`, on a machine that other work kept full.

| query | rows | ends |
|---|--:|--:|
| all-to-all at 1e11, by event | 126 in 34 parts; 4,498 MB of text | 67 in 4 parts; 157 MB |
| a window under `index`, at 3e9 | 50.5 | 1.6, or 0.54 ns for each instruction of the run |
| a window under `data`, at 1e11 | 3.8 | 5.6 |

So the ends of a sparse window cost more than its rows, since the forward marking cannot skip the unions that no row reaches. They are used all the same: the manifest cannot tell whether rows will be large, and the ends' cost is bounded.

| change | gain by itself |
|---|---|
| touch 128 places of the set of positions together, before setting them | all-to-all 80 s → 67 |
| no sieve on a dense graph, where it catches nearly every run | the window under `index` 2.1 s → 1.6 |
| keep the holders from the forward marking, so that the backward one decodes nothing | none: 6.5 s against 5.9 for the sparse window. Taken out |

A third of all-to-all's ends is still waiting for memory, in a bitmap of 155 MB.

## What is left

- Each part crosses the whole history, so all-to-all gets few parts, and its ends wait longer than its rows do on an idle cluster.
- The coordinator holds the two sets, in at most a sixteenth of its node's memory. A task that merges the parts would be counted by the pool, but needs a plan of its own.
- A view holds about a million runs of each end, and counts for ten seconds. It says when it has stopped.
- The page offers the ends of a very large answer, and does not ask for them unbidden, since they can cost two replays.
