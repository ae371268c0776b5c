# R23. Real-time signals were not queued

**Found by.** The tester of the kit against Linux.

**How it showed.** Of three timers with one signal, the handler learnt of one.

**The cause.** The kit kept one bit and one cause for each number.

**The fix.** Pending signals are in a queue.

**Tests.** `real_time_signals_are_queued_and_others_are_not`.
