# D1. A second of a wrong clock gave all later events one wrong time (partly mended)

**Found by.** The tester of the clients.

**How it showed.** A host's clock was a day ahead for 1 s. Searches by time and flows then missed its events.

**The cause.** Times of events never decrease, and followed the wall clock at once.

**The fix.** They go by the host's uptime, and believe a step of over 1 s only once it has lasted as long as it is large, or for a
minute. Moving them only at events would have mended an idle service alone. The cost is that a true step is followed up to a
minute late. After a lasting step back, events still stand still, now with a warning. 

**No fix within one recording.** The specification says that times never decrease, and the events with the too late times are already in
acknowledged lengths, whose IDs fix them. So no later event can have its true time until the clock has caught up. Standing still
is the least wrong choice: going on at the true rate would keep the whole error for good. Only a new recording would do, and one
cannot begin in mid-run (see K4).

**Tests.** `events_ignore_a_wall_clock_that_is_wrong_for_a_moment`, `events_follow_a_step_back_that_lasts`.
