# Q471. Replays failed on the same workers for ever

**How it showed.** The tests for Q470 found it, in the simulation. On five workers whose disks took no summary, a cold query had made no progress after 300 s and 1,024 retries. A link that fitted nowhere did not fail.

**Cause.** A worker on which a task has failed is avoided only while there is a better one. If all fail, each epoch returns to the core that it has just left, the only one that is free.
Failures in a row on one worker are one turn, so no verdict came.

**Fix.** Work that has failed three times in a row on one worker must go to another, and waits for a core there (`Workers::last_resort`).

**Cost.** None without failures.

**Tests.** `losses.rs` `a_link_whose_replays_succeed_nowhere_fails_soon` and `replays_that_fit_only_on_a_slow_worker_go_there`.
