# R5. Sleeps and timeouts followed the wall clock

**Found by.** The tester of the kit against Linux.

**How it showed.** After a step back no sleep ended, and after a step forward every timeout did.

**The cause.** The machine has one clock, which was the wall clock.

**The fix.** A guest of version 3 reads a steady clock, and the notice `clock` gives it the wall clock's lead. The other way
round, a step would show in the monotonic clock until its notice was read.

**Tests.** `a_step_of_the_wall_clock_moves_only_what_goes_by_the_time_of_day`, `a_step_of_the_wall_clock_is_told_as_its_lead`.
