# D7. Ctrl-C on a pipeline is sometimes recorded as the run's own end

**Found by** the tester of the clients.

**How it showed.** 12 of 60 interrupted runs had `end: exit`.

**Cause.** The writer's death could be seen before the recorder's own signal.

**Fix.** The end of a pipe is passed on 250 ms late. The script then gave 60 of 60. Nothing orders the two signals, so a recorder that stalls for longer can still be wrong.

**Cost.** Each piped run ends 250 ms later.

**Test.** `the_end_of_a_pipe_waits_for_a_signal_that_may_have_caused_it`.
