# X14. A failed write threw away what had arrived

**Found by.** The tester of real services.

**How it showed.** A collector counted 2,730 of 10,000 lines from senders that did not wait for its acknowledgements.

**The cause.** The recorder closed a socket at a write's error, with its input unread. It also took a dial that was answered and
then reset for a failed one.

**The fix.** A failure ends only the sending. The input is read to its end, and then comes `reset`. Linux reports an error once,
so the recorder remembers it. A paused connection gets the new notice `broken`, so that its writer wakes. Reading it out
regardless of the pause would have broken X15's bound, and is done only for older guests. Recorded nginx passed an early 413 on in
10 of 10 tries.

**Tests.** `what_had_arrived_can_be_read_after_a_write_has_failed`,
`a_paused_connection_that_is_reset_is_broken_at_once_and_keeps_its_input`.
