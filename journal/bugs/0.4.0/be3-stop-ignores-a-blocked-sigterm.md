# A stop ignored that SIGTERM was blocked

**Found by** the tester of the recorder.

**How it showed.** A relay blocks SIGTERM while it passes an upload on. Stopped meanwhile, it was ended at once, and its backend got `pay 10` of `pay 1000 to Ada`, and a clean end.

**Cause.** The kit asked only whether the program had a handler for the signal, or waited for it. If not, it exited, though the signal was blocked or ignored.

**Fix.** The stop's signal goes by the rules of any other. It is pending while every thread blocks it, and dropped if it is ignored. A program that then outlasts its four seconds exits with 137, as after SIGKILL, and the recorder reports that and exits with 1.

**Cost.** A program that ignores or blocks SIGTERM for good now takes four seconds to stop, and fails its recorder. Services must be linked again: the recorder cannot tell this exit of an older kit from an orderly one.

**Tests.** `a_blocked_sigterm_is_pending_until_it_is_unblocked` and `a_program_that_waits_past_its_time_to_stop_fails_its_recorder`.
