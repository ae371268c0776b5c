# E9. Lost standard output gave status 0

**Found by.** The tester of the recorder's fixes.

**How it showed.** With `--stdio` on a full disk, nothing was written and nothing was said.

**The cause.** Only the summary had reported that, and the fix of X23 moved it.

**The fix.** The recorder fails with the error, once the run is saved. The guest's own write still succeeds.

**Tests.** `standard_output_has_only_what_the_program_printed_and_can_lose_its_reader`.
