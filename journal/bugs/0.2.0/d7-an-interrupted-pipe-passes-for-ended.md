# D7. Ctrl-C on a pipeline is sometimes recorded as the run's own end

**Found by** the tester of the clients.

**How it showed.** 12 of 60 interrupted runs had `end: exit`.

**Cause.** The writer's death could be seen before the recorder's own signal.

**Fix.** The end of a pipe is passed on 250 ms late. The script then gave 60 of 60. But a recorder whose tasks stalled for longer could still be wrong.
So at the pipe's end its own thread also asks Linux for pending signals, and then reads a flag that the handler sets. The delay stays for the microseconds in which Linux has signalled only the writer, or a thread is on its way into the handler.

**Cost.** Each piped run ends 250 ms later.

**Test.** `the_end_of_a_pipe_waits_for_a_signal_that_may_have_caused_it`, `the_end_of_a_pipe_follows_a_signal_that_no_task_has_noticed`.
