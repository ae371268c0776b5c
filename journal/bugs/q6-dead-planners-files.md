# Q6. A dead planner's files counted against its job

**How it showed.** A link that fitted the disks failed as `over_budget` once its planner was killed.

**Cause.** Files belonged to a job, and stayed while any planner ordered it. The successor made them again, and both sets counted.

**Fix.** A file belongs to the planner that ordered it. It is deleted when that planner drops the job, or has been silent for a second while another has the same query (`Worker::delete_orphans`).

**Tests.** `losses.rs` `the_files_of_a_dead_planner_are_deleted_once_it_has_a_successor`.

**Cost.** A planner that was only silent makes its files again.
