# R24. `select` did not leave the time that was left

**Found by.** The tester of the kit against Linux.

**How it showed.** A wait that was retried after each signal never ended.

**The cause.** Neither the kit nor musl wrote it back.

**The fix.** Both do.

**Tests.** `select_leaves_the_time_that_is_left`.
