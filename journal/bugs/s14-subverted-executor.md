# S14. A subverted executor reached other users

**Seen.** By reading, and then by the tests. It needs a flaw in the native code first.

**Cause.** An idle executor was given any recording's task, and nothing bounded its frames, its calls or its files.

**Fix.** The front ends an executor rather than give it a task of another run. A frame may be as long as the task's memory. The front takes no more frames while 128 calls or 64 MiB of them are under way, and
makes only 260 MiB of replies at once (`calls.rs`). A task writes one file at a time, of at most four times its memory, and only as many results and summaries as its work calls for.
An executor that adds to a finished file is ended, and one that still could is not used again (`task_files.rs`).

That first fix left holes. Outputs of the wrong kind or number reached the planner, which finds them by their place. Small parts of text filled the front's memory without limit, and each hid the unread
files before it, so that the task was never held back. Results could fill the disk, and objects the store. Now the front holds a task to the exact outputs of its work (`outputs.rs` in the scheduler, which the simulation also holds
every honest task to) and to an allowance (`allowance.rs`). It also took a long frame for a crash, though an honest executor can begin one before it is stopped at its limit. Such a task is now run again with more memory.

**Tests.** In `task_tests.rs`: `an_executor_is_given_the_tasks_of_only_one_run`, `a_frame_that_is_longer_than_its_executors_memory_is_refused`, `the_front_takes_only_so_many_calls_whose_replies_are_not_read`,
`an_executor_that_adds_to_a_file_which_it_has_handed_over_is_ended`, and two more liars. Then `a_task_that_makes_other_outputs_than_its_work_calls_for_fails_its_job`, `the_front_holds_no_more_outputs_than_their_task_has_memory`,
`a_task_whose_text_is_unread_is_held_back_though_some_parts_are_small`, `a_task_cannot_fill_the_store` and `results_that_each_fit_the_disk_must_fit_it_together`.

**Cost.** A process is started whenever a task is given an idle executor of another run, since the scheduler does not choose by run. That has not been timed.
