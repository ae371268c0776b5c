# Q7. A failed transfer cost both of its ends

**How it showed.** When 700 tasks fetched one file, 89 of 100 workers were given up.

**Cause.** One timeout made the planner forget all that the reader and the holder had, and its count of exclusions never fell.

**Fix.** Failures are recorded by pair (`planner/transfers.rs`). A transfer is tried again for 4 s. Then only the end that has failed with more nodes is left out. Records lapse after a minute, and if no worker is left all are let back.

**Tests.** `losses.rs` `transfers_that_fail_once_cost_no_worker` and `a_node_that_can_exchange_no_file_is_the_one_that_is_left_out_even_if_it_plans`. They cut the way to a holder. In `holders_that_cannot_serve_all_their_readers_cost_at_most_two_workers` each node sends one file at a time, and is only busy.

**Cost.** A node that is cut off is found out one timeout later, and first left out for 6 s in place of 2. That grows eightfold, up to ten minutes: when it only doubled, each return cost a cramped query too much.

**Other ways.** There is no cap on how many may be out: a cluster that is split in two must be able to lose one side.
