# S151. Views that replay held the places of all views, on one account

**How it showed.** Found by reading, and then in the test below: four views of a crash, whose replays had not ended, made every other view `busy`. Their tasks ran on one account for all users, so one user's
long epochs delayed everybody's. A forged index could keep a view's thread busy for 30 minutes.

**Cause.** One pool of four stood both for the front's memory and for the wait for an executor, and a view had no limit but that of every request.

**Fix.** A view of a crash, a variable, a reply or decisions waits for its replay in a pool of its own, and its task is its user's. The last two give up their place among the views meanwhile.
A view's thread is stopped after two minutes of work, not counting its waits for an answer or an executor.

**Tests.** `app/cli/tests/cluster_queries/shares.rs` `views_that_wait_for_a_replay_keep_no_other_view_out`, which failed before. `cluster/node/src/interest.rs` `only_the_time_in_which_a_thread_does_not_wait_is_work`
tests the clock; no test runs a view for two minutes, or checks the account.

**Cost.** A view whose store stalls for two minutes is `unavailable`.
