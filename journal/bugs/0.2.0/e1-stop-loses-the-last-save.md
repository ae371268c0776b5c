# E1. The fix of X6 lost what a service saved at SIGTERM

**Found by.** The tester of the recorder's fixes.

**How it showed.** A backend got a reset in place of the service's state.

**The cause.** After the stop nothing was read and no timer ran, and at the program's next wait every connection failed in both
directions. An older guest could write nothing at all.

**The fix.** Traffic and timers go on for 4 s. Then only reads fail, and writes only if a message may have been cut. The cost: a
program that handles SIGTERM and does not exit takes 4 s to stop.

**Tests.** `a_program_can_save_its_state_after_the_stop_has_failed_an_idle_client`,
`an_older_guest_can_send_after_a_stop_that_has_cut_no_message`.
