# S14. A subverted executor reached other users

**Seen.** By reading, and then by the tests. It needs a flaw in the native code first.

**Cause.** An idle executor was given any recording's task, and nothing bounded its frames, its calls or its files.

**Fix.** The front ends an executor rather than give it a task of another run. A frame may be as long as the task's memory. The front takes no more frames while 128 calls or 64 MiB of them are under way, and
makes only 260 MiB of replies at once (`calls.rs`). A task writes one file at a time, of at most four times its memory, and only as many results and summaries as its work calls for.
An executor that adds to a finished file is ended, and one that still could is not used again (`task_files.rs`).

**Tests.** In `task_tests.rs`: `an_executor_is_given_the_tasks_of_only_one_run`, `a_frame_that_is_longer_than_its_executors_memory_is_refused`, `the_front_takes_only_so_many_calls_whose_replies_are_not_read`,
`an_executor_that_adds_to_a_file_which_it_has_handed_over_is_ended`, and two more liars.

**Cost.** A process is started whenever a task is given an idle executor of another run, since the scheduler does not choose by run. That has not been timed.
