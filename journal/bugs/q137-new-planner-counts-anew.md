# Q137. A new planner gives a guilty epoch to two more workers

**How it showed.** In the simulation, an epoch that stops its worker stopped more than two before it went to its coordinator.

**Cause.** The planner keeps the count of lost workers ([Q20](q20-other-stalls.md)). If the epoch stops the planner's own node, the count goes with it.

**Still open.** No answer is wrong, and the stopped nodes start again. The coordinator could keep the suspect places and give them to each new planner, which was not tried.

**Test.** `losses.rs` `it_does_so_even_if_it_stops_its_planner` is expected to fail. The test before it allows two workers for each planner.

**A query whose every task stops its worker** breaks the same promise. Its first tasks go to all workers before any is lost, so no count can help. Beginning every query on two nodes would
slow all honest ones, and was not tried. `a_query_whose_every_task_stops_its_worker_stops_no_more_than_two` is expected to fail.
