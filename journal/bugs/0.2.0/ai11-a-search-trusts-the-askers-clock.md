# AI11. A search trusted the asker's clock

**Found by** the tester of the recorder and the clients.

**How it showed.** From a machine that was 30 s behind, a search of a cut-off run found nothing, and was `complete`.

**Cause.** It compared its own time with how far the run was saved by the recorder's clock.

**Fix.** As in a flow, a run has reached the present only once it has saved since the question came (`Present`), also over HTTP. The command also corrects its time by the node's `Date`, so a clock that is ahead spoils no search either.

**Cost.** A search always waits for one save of each live run.

**Test.** `a_run_whose_clock_is_ahead_has_reached_the_present_only_once_it_has_saved_again`.
