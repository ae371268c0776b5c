# W17. `recordings --at` omitted a live run

**Found by** the tester of the clients.

**How it showed.** A time that only a fresh length covered listed nothing.

**Cause.** `Moment::select` looked at the lasting length.

**Fix.** It takes the freshest.

**Test.** `a_run_is_found_and_its_newest_output_is_answered_before_any_checkpoint`.
