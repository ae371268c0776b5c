# AJ6. A service's name stays with its dead recording

**Found by** the tester of the recorder's fixes.

**How it showed.** The recorder and the node shared a clock, which was set back by two minutes. The new recording got a suffix.

**Cause.** It seemed to have started before the old one.

**Fix.** A live recording that begins in mid-run takes the name from one whose last event lies in the future.

**Test.** `a_recording_that_follows_a_step_back_of_the_clock_takes_the_name`.
