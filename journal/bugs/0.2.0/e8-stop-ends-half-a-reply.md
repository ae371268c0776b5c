# E8. The stop ended half a reply cleanly

**Found by.** The tester of the recorder's fixes.

**How it showed.** A service that went on after SIGTERM sent 6 of 10 rows.

**The cause.** The kit ended it at its next sleep.

**The fix.** Timers run for 4 s. If the kit must then end the program, it resets the connections that were written to since the
stop.

**Tests.** `a_reply_that_goes_on_after_sigterm_and_never_ends_is_reset`,
`a_guest_that_is_told_of_the_stop_still_gets_its_alarms_for_four_seconds`.
