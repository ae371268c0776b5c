# Q3. A node that knew no peers waited for a frozen executor for ever

**Seen.** With the executors of a node that had never coordinated stopped by `SIGSTOP`, a warm query had not ended after 60 s. So it was on one machine.

**Cause.** `Session::is_stalled` gave up only if the node knew of more cores than its own. A node learns of members only for its own jobs, so a mere worker took itself for a lone machine.

**Fix.** A stalled executor is always replaced. A process that waits for a slow disk looks frozen too, and three failures fail a job, so the limit is 3 s, then 12 s and
then 48 s for the same work on the same node (`engine/src/stalls.rs`). The node's idle executors are ended with it, or the next attempt would be given another frozen one.
The exit of a killed executor is waited for 10 s at most. A limit that grows for the whole node was not taken: a sick worker would then hold each query for 48 s.

**Tests.** `a_frozen_executor_is_replaced_on_a_machine_with_no_peers` and `a_query_gets_past_the_frozen_executors_of_a_node_that_has_never_coordinated`.
`a_worker_that_is_killed_again_and_again_beside_frozen_executors_fails_no_query` brings back the frozen executors that `adad0d0` took out of its neighbour.

**Cost.** On one machine, work that uses no CPU for 3, 12 and 48 s in turn fails its query with an error, where it used to wait.

**Short turns.** At first a suspension began the count again, so a hung executor that had only the floor's short turns was never replaced. Merely keeping the count did not help, since
each signal costs even a hung process about 130 µs of CPU time. `StallWatch` keeps the count and allows for that:
`a_hung_executor_is_noticed_though_it_has_only_short_turns_and_a_slow_one_is_not`. That test gives the CPU times by hand, as one with a real process depended on timing.
