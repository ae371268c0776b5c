# Q260. An executor that froze as it started stopped its node

**How it showed.** `a_worker_that_is_killed_again_and_again_beside_frozen_executors_fails_no_query` failed once on a busy machine. The coordinator answered nothing for 20 s, and its watchdog ended it.

**Cause.** `Launcher::spawn` blocked a thread of the runtime until the child's program had begun, with no limit. A child that is stopped in that millisecond, or whose program lies on a disk that hangs,
never gets there. It also keeps a copy of every socket and file of the node open. The log does not show where the runtime stood; this is the one wait on an executor that had no limit.

**Fix.** The start is awaited, for as long as a running executor may stand still. Then the child is killed, and the task fails as any stalled one does.

**Test.** `a_process_that_stands_still_before_its_program_begins_holds_up_nothing_and_is_killed`, which holds the start up with a lease on the program's file. Before the fix it blocked the runtime for the lease's 45 s.

**Cost.** None. A kernel that does not list a thread's children leaves the frozen child alive, but the node goes on.
