# W453. A short pause of the only large node made a task `over_budget`

**How it showed.** A tester of recent changes found it, on the running system. One node had 4 GiB and the others 512 MiB. With the large one paused for half a second, an explanation failed after 0.1 s as `over_budget`.

**Cause.** A job of one task waits for no survey of the workers, and a member that has not reported counts as of any size only after 0.6 s. A task that ran out of memory sooner was judged by the small nodes alone.

**Fix.** No task is too large while any member has yet to report.

**Test.** The simulation's `sickness.rs` `a_short_pause_of_the_only_large_machine_makes_no_task_too_large`, which failed before.

**Cost.** For up to 0.6 s such a task may be tried again on a node that is too small.
