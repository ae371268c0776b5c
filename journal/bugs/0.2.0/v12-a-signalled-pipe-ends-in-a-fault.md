# V12. A signalled pipe is recorded as a fault

**Found by** the tester of the recorder.

**How it showed.** A piped guest that needed over 5 s for its backlog after a signal was recorded as having crashed.

**Cause.** A pipe's lost patience ended the run as a live guest's does. But a piped guest is never told of the signal, so it has not failed to exit.

**Fix.** `Recorder::stop` cuts a piped run short.

**Test.** `a_piped_guest_that_is_behind_at_a_signal_is_cut_short`.
