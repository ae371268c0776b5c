# AA1. A command's own retry undoes a later hold, unshare or deletion

**Found by** the tester of the histories.

**How it showed.** `recordings release` took effect, and its reply was lost. An administrator held the recording again. The command then released it once more, and it expired. A share and an upload did likewise.

**Cause.** The node refused the repeat, and the client took `claim_changed` or `unknown_upload` for "my request had no effect".

**Fix.** A change is made anew only if its request was sent once. An upload starts over only if its folder went before the manifest was sent. Otherwise the command fails, and says why.
`replaces` would not have done for the upload: one that is merged into an earlier claim leaves no claim's tombstone.

**Cost.** A command that both changes nodes and meets another change now fails, even if its first sending had no effect.

**Test.** `a_change_is_made_again_only_if_it_surely_had_no_effect`, `an_upload_that_may_have_been_saved_does_not_start_over_after_a_deletion`.
