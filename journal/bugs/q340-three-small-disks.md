# Q340. Three small disks failed work that fitted on a fourth

**How it showed.** In the simulation, on five workers with small disks and one with a large one, 9 of 12 links and 9 of 12 queries failed as `over_budget`.

**Cause.** A task whose job had too many files on its worker was tried again on any other, and three such failures ended the job. Two things made that likelier.
The files of the failed task stayed until the job ended, so its worker stayed too full. And there every later task of the job failed, even one that had made no file, such as a replay.

**Fix.** Workers report what a job may keep. Work that has found a disk too full goes to the worker, of those that were not too full, on which its job has most room left (`Dataflow::roomiest_for`).
The planner deletes a failed task's files, and a task that has made none does not fail for the others.

**A first version** sent such work back to the roomiest worker however often it failed there in another way. Failures in a row on one worker lead to no verdict, so the job never ended.
Now it never goes straight back: `work_that_crashes_on_the_roomiest_worker_is_not_sent_there_for_ever`.

**Tests.** `losses.rs` `work_whose_files_fit_on_only_one_disk_goes_there` and `the_files_of_a_task_that_has_failed_are_deleted`. `a_link_whose_files_fit_on_no_disk_fails_soon` holds the other side.

**Cost.** One more field in a worker's report.

**Limits.** Each new task is still tried where its inputs are first. A roomy worker that is absent is not awaited, as one with more memory is.

**Other ways.** Trying every worker before giving up would have one oversized task fill a hundred disks in turn. A link that has no room could save its results in the store,
but then one guest could fill the store, where nothing bounds those results together.
