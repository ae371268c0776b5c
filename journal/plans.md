# The scheduler stops knowing the methods

**Decision.** Each method implements the trait `Plan`, in the new crate `core/plans`. The scheduler sees jobs and tasks as opaque bytes with hints, and has one kind of savepoint.
No answer changed. The aim of having less code was missed: see [the size](#the-size).

## The problem

At `7e6c23d1` one struct, `Dataflow`, had 26 fields and served every method, with scouts and sweeps as optional parts. Thirty of the scheduler's files mentioned sweeps, and the worker matched on kinds of work to set priorities and memory.
Progress was saved in three ways: a link's results in the store, *waypoints* that planners sent to workers, and *bookmarks* that workers took from a task's output.
The passes and the linker are both due to be rebuilt, and two people would have had to edit the same files.

## Options

| question | option | verdict |
|---|---|---|
| How do payloads stay opaque? | A type parameter on `Peer`, the messages, the planner and the worker | Not built. It would cost no encoding, but would put a parameter on nearly every type of the crate |
| | Bytes, beside a struct of hints | Chosen. Messages grew by 0.5 to 2.5% in the simulation's timed scenarios. The front decodes the job once for each task |
| Does a plan return its ready tasks, or start them? | It returns a list, which the scheduler places | Not built. A sweep's interval is cut to fit the worker that was chosen for it, a visit takes the neighbouring epochs that its worker has, and each needs the ID of the task before it. So placing and planning alternate |
| | It starts them through a `PlanContext` | Chosen. The scheduler still has the last word on the worker, for retries and quarantine |
| Who makes summaries? | A plan | Not built. One replay serves all jobs of a series, and passes from one job's account to another's |
| | The scheduler, for the spans that plans want | Chosen. So the scheduler still knows one kind of work, the replay |
| Who chooses between scouts, summaries and blocks? | A fourth plan, which holds the other three and forwards to them | Chosen. A race needs two plans for one job, and this keeps that out of the scheduler. It costs about 100 lines that only forward |

Reads, questions, inspections and a follower's jobs share one plan, since each is a list of tasks that need nothing of each other.

## One savepoint

A savepoint is a payload and a list of files, which the planner leaves with three workers and with those that have the files. That is what a waypoint was.

- **Blocks** used to have the worker catch the output of a `bookmark` task. Now that output is an ordinary file, and the plan's savepoint names the latest on each of three workers.
  The file that a new one replaces is deleted only with the next savepoint, or a planner that died in between would leave its successor the name of a deleted file.
- **A link's results in the store** are no longer a way of saving progress that the scheduler knows of. They are blobs, which the link's savepoint lists. The code that writes and reads them moved to `link/` as it was.

## How it was checked

The simulation is deterministic, so the traces of the old and the new program were compared line by line, for 40 seeds of each of the eight storms.

| runs | traces |
|---|---|
| 228 | identical, apart from the wording of a plan's decisions |
| 52 | differ only after a pass over blocks was saved |
| 31 | differ only from where a link gave up. It now gives up its replays at once, and not when its job ends |
| 8 | differ first in the serial numbers of tasks, since a job was planned once more or less. Six are identical but for those numbers, and two later diverge |
| 1 | a query joined the summaries that a tiny link awaited. The rule now asks whether the other job needs summaries. Before, it also joined a job that streamed blocks, and so made none |

Ten timed scenarios, among them `burst`, `scouted-burst`, `steady` and the three crashes, printed the same figures for three seeds each.
For blocks the runs diverge, so they were compared in bulk:

| `blocks-storm` | seeds | median wait, s | p90, s | replay, core-seconds |
|---|---|---|---|---|
| before | 0 to 499 | 6.36 | 31.0 | 26,388 |
| after | | 6.59 | 32.8 | 26,877 |
| before | 500 to 1999 | 6.01 | 30.0 | 85,961 |
| after | | 5.94 | 29.9 | 86,086 |

The first range looked 4% worse, and the second shows that to be noise. The simulator itself takes 1 to 7% more CPU in the longer scenarios, measured once on a busy machine. Real queries were not timed.

The comparison found one mistake. Retries first went by the files that a job held at its latest failure, and not at the retry, so two seeds chose another worker as the roomiest.

## The size

| | lines | without comments, blank lines and imports |
|---|---|---|
| the scheduler before | 16,475 | 12,527 |
| the scheduler now | 10,349 | 7,708 |
| the plans | 7,514 | 5,645 |
| both | 17,863 | 13,353 |

We expected about 500 lines to go, and that guess was wrong. The three ways of saving shared little but an idea, and most of their lines are what each method saves. One type of slot replaced two ways of delivering text, which saved about 100.
But an interface has to be written down: the trait and its context take about 670 lines, where methods once reached into the planner's fields. The hints and their conversions take about 300, and forwarding about 170.
What can now be deleted, each by its folder, is larger: `blocks/` has 1,185 lines, and the link's saving, resuming and shards have over 600.

## Tests

`scheduler/tests/plan.rs` runs a plan that uses nothing but the public interface. The two tests of a follower's priority moved to `plans/src/stream/worker_tests.rs`.
`scripts/mutate` had a mutant in which a section that is made again keeps its old offset. That offset no longer exists apart from the section, so the mutant now misplaces the section's parts.
`a_narrow_query_scouts_unless_it_has_a_graph_or_summaries` lost its case of a graph, and those words in its name. A linked read has a plan of its own, and never reaches that choice.
