# Q8. One small node failed work that the others could do

**How it showed.** Adding a node of 512 MiB to two of 4 GiB made a query `over_budget` and a graph `too_large`.

**Cause.** Running out of all memory on any one worker was final, and placement ignored memory.

**Fix.** Each kind of work has an `Appetite` (`planner/verdicts.rs`), and is placed only on workers larger than any that it has outgrown. It fails only on the largest. A larger worker that is absent, or one whose size is not known, is awaited for 30 s.

**Tests.** `losses.rs` `work_that_is_too_large_for_one_node_goes_to_the_others` and `a_graph_is_not_too_large_because_the_only_large_node_is_away_for_a_moment`. The simulation now excuses `over_budget` only if the work fits on no node.

**Cost.** After a fault, work that fits nowhere can take 30 s longer to fail.

**What is left.** A planner knows only the members that its jobs prefer, and a job of one task only four. For a large node that has left the list before the job begins, see [Q500](q500-a-restart-of-the-only-large-node.md).
