# AI5. The stop's signal ignores `SA_RESTART`

**Found by** the tester of the recorder.

**How it showed.** A read of a pipe gave `EINTR`, which cannot happen on Linux, and the service sent its last job twice.

**Cause.** The kit ended such waits on purpose, so that a program would look at its flag.

**Fix.** They restart. A program that then only waits is ended with its traffic, as before.

**Test.** `the_stops_signal_lets_a_read_of_a_pipe_restart`.
