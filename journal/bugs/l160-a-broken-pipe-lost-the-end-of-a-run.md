# L160. A continuous recorder that had to end lost the run since its last save

**Seen.** With `--traffic - --continuous`, a pipe that closed within a message ended the recorder with an error, and all since the last checkpoint was gone. Before the first checkpoint that was everything.
By reading, the same happened when the manifest passed 32 MiB, and twenty minutes of failed writes ended the guest with all that it had done in them, though there was memory to spare.

**Cause.** Every error left the recorder by the same way, which saves nothing. The manifest was found too large only once it had been built.

**Fix.** A flaw in the traffic leaves the machine as it was before its `recv`, so the recorder saves that as a length and then reports the flaw. It also counts what the manifest's lists take as they grow,
and stops the guest in the same way 64 KiB before the limit. The length is `cut_short`, and the status is not 0. Every failure of the store is now treated as a refused token was (L13): the twenty minutes
begin only once 1 GiB waits or the run has ended.

**Tests.** `a_pipe_that_closes_within_a_message_leaves_the_run_up_to_there`, `a_run_whose_manifest_is_full_is_stopped_with_all_of_it_saved` and `so_is_a_store_that_is_away_for_hours`.
The second makes the limit small: the real one takes days to reach.

**Cost.** A flawed traffic file now leaves a recording under `--continuous`, which must be removed before the next try. The recorder of a deleted run no longer ends within twenty minutes: it says once that it
cannot save, and its guest runs on. The count takes each chunk's lengths at their longest, so a manifest can be called full up to a tenth early.

**Not done.** Going on in a new recording. A replay starts from the loaded program and taint from the first input, so a recording cannot begin in the middle of a run.
