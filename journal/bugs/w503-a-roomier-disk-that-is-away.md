# W503. Work whose files fit only on an absent worker fails as `over_budget`

**Open.** It is what [Q470](q470-replays-on-small-disks.md) left, and the simulation shows it.

**How it shows.** Five workers have tiny disks, and the sixth is paused for 20 s. A link fails as `over_budget` before that one is back. Nothing is stored, so a later link succeeds.
A tester of Q470's fix showed it on the running system, with three nearly full disks and one killed executor on the fourth node, in 7 tries of 8. The planner sets such a worker aside for 2 s, and it then counts as absent.

**Cause.** `Workers::are_convinced` weighs only the live workers. Work that is too large for their memory has no usable worker, and so waits. A full disk may empty at any moment, so it rules no worker out,
and to put the verdict off would only repeat the work on the full disks for 30 s, and the planner keeps and searches every failed attempt. A fix needs a way to hold such work back, both for replays and for tasks. That has not been tried.

**Test.** `losses.rs` `so_does_work_whose_files_fit_only_on_a_node_that_is_away`, which is expected to fail.
