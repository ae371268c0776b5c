# Q1. Waiting rows held the memory that a lost epoch needed

**How it showed.** After a worker was killed, a large answer stood still for ever, with no task running.

**Cause.** Later rows are suspended until earlier ones are read, and keep their memory. Passes sort before replays, so the replay of a lost, earlier epoch could not preempt them.

**Fix.** While a job lacks a summary, its rows sort among the replays, by their place in the run (`Priority`). So the earlier replay takes their memory, and rows that are ordered again wait behind it.

The simulation then found a second cycle. A later replay waited for the memory of waiting rows, and filled the worker's one place for a replay, so the lost epoch was never assigned.
Where a job has rows, later replays now take no place from an earlier one (`Planner::replays_before`).

**Tests.** `losses.rs` `rows_that_wait_for_their_reader_give_their_memory_to_the_replay_of_a_lost_epoch`. The simulation now fails any run in which accepted work has had no core and no reader for 60 s.

**Cost.** Preempted rows lose their text. A cold job's rows wait behind the replays of earlier jobs.

**Other ways.** Letting the replay preempt the rows without changing the order would start them again ahead of it.
