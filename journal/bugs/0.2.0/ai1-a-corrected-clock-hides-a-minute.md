# AI1. A clock that is set right hides a minute of events

**Found by** the tester of the recorder.

**How it showed.** A host that was five minutes behind was corrected. A reply 5 s later had the old time, and a search and a flow missed it.

**Cause.** The fix of D1 doubted a step for up to a minute, since a wrong time could never be taken back.

**Fix.** It can now, by a new recording. So the doubt lasts 3 s, and a return to the earlier clock is believed at once. Only an event fixes a time, so a wrong clock leaves no trace in an idle service.
The cost: a clock that is over a minute off for over 3 s divides a busy run in two.

**Test.** `events_follow_a_step_forward_that_lasts`, `a_wrong_clock_leaves_no_trace_if_no_event_has_seen_it`.
