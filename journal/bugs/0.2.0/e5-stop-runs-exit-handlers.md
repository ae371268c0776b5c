# E5. The stop ran exit handlers

**Found by.** The tester of the recorder's fixes.

**How it showed.** An `atexit` handler committed half an upload.

**The cause.** The kit ended the program with `exit`.

**The fix.** At a stop it runs none, as Linux does.

**Tests.** `a_stop_does_not_make_a_program_commit_half_of_its_input`.
