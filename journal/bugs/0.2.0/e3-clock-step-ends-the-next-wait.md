# E3. After a step of the wall clock, the next wait ended at once

**Found by.** The tester of the recorder's fixes.

**How it showed.** `sleep(6)` took no time.

**The cause.** The fix of R5 put `clock` ahead of a `timer`, which was then left for the next real wait.

**The fix.** `timer` is sent only if there is no `clock`.

**Tests.** `a_step_of_the_hosts_clock_does_not_end_the_next_sleep`.
