# R4. A loop that tried a lock hung the service

**Found by.** The tester of the kit against Linux.

**How it showed.** The lock's holder never ran again.

**The cause.** musl's atomic operations did not count towards a time slice, and some of its functions fail without any.

**The fix.** `a_cas` counts, and so do those functions. Slices also differ a little in length, so that a loop cannot hold a lock
at the end of every one.

**Tests.** `a_loop_that_tries_a_lock_lets_its_holder_run`.
