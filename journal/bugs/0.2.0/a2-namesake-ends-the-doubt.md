# A2, F4. A second instance ended the doubt about the first

**Found by** the tester of the promises.

**How it showed.** A cut-off backend served on beside a new run of its name, and a flow through it was `unrecorded` and complete.

**Cause.** A namesake's start was taken for the earlier run's end.

**Fix.** For an hour after that, the run stays in doubt for connections to its listeners, and from its hosts unless a recorded run is there too. That exception keeps flows complete after a restart. The tester of the fixes then showed the same for searches (F4), which now list the run for that hour, and are not complete. **Open:** after that hour, and a replaced run that had saved nothing.

**Test.** `a_run_that_serves_on_beside_its_successor_stays_in_doubt_at_its_own_addresses`, `a_silent_run_stays_in_doubt_until_a_later_one_has_its_name`.
