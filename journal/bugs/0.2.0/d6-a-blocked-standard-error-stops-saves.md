# D6. A standard error that blocks stops all saves

**Found by** the tester of the clients.

**How it showed.** Behind a stalled log reader, 3 of 20 requests were saved. On a terminal under Ctrl-S the service itself stopped.

**Cause.** The committer, the sender and the guest's thread all wrote to standard error themselves.

**Fix.** They leave that to one thread. A recorder waits for it at the end, but after a signal for only 5 s.

**Cost.** Beyond 65,536 waiting lines, further ones are dropped.

**Test.** `a_standard_error_that_nobody_reads_stops_no_save`. The first fix had missed the warnings about single connections: `a_warning_about_a_client_does_not_wait_for_standard_error`.
