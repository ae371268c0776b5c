# E4. A reply that had come in time was reported as a timeout

**Found by.** The tester of the recorder's fixes.

**How it showed.** One thread computed while another's reply arrived.

**The cause.** Timers expired after the first message of a batch.

**The fix.** The kit first takes in what has come, for two more events at each timeout.

**Tests.** `a_wait_does_not_time_out_if_its_event_had_come_behind_other_messages`.
