# D1. A second of a wrong clock gave all later events one wrong time

**Found by.** The tester of the clients.

**How it showed.** A host's clock was a day ahead for 1 s. Searches by time and flows then missed its events.

**The cause.** Times of events never decrease, and followed the wall clock at once.

**The fix.** They go by the host's uptime, and believe a step of over 1 s only once it has lasted as long as it is large, or for a
minute. Moving them only at events would have mended an idle service alone. The cost is that a true step is followed up to a
minute late.

**A lasting step back.** No fix is possible within one recording. The specification says that times never decrease, and the events with the too late times are already in
acknowledged lengths. So after a step of over a minute the recording ends, and [another begins](k4-a-stopped-recording-stays-stopped.md) at the same instruction, with true times.
The guest's own clock does not go back.

**Cost.** No answer crosses from the one recording to the other, as after a restart. That is why a smaller step is waited out instead.

**What is left.** [The doubt now lasts 3 s](ai1-a-corrected-clock-hides-a-minute.md). While a step back of up to a minute is waited out, events have one time. `events_follow_a_short_step_back` shows that.
A lower `LONGEST_STANDSTILL` would pass it. That was weighed, and not built: all that the service holds would lose its earlier sources for good, to mend the times of under a minute.

**Tests.** `events_ignore_a_wall_clock_that_is_wrong_for_a_moment`, `events_follow_a_step_back_that_lasts`,
`a_clock_that_goes_back_divides_a_run_between_two_recordings_with_no_gap`.
