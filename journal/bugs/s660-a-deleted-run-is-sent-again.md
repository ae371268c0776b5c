# S660. A run that is deleted before its first acknowledgement is sent again

**Mended since,** as [K7](0.2.0/k7-a-deleted-run-comes-back.md). It broke P48.

**How it shows.** The cluster saves a spool's first length, and its reply is lost or the sender is killed. Somebody deletes the run. The sender, or the next recorder, then uploads it again.

**Cause.** The cluster says `unknown_upload` both of an upload that it has abandoned and of a claim that was deleted. A sender that has heard of no save must begin again in the first case, or lose the run.

**Test.** `cluster_queries/spools.rs` `a_run_that_is_deleted_before_its_sender_has_heard_of_any_save_stays_deleted`.

**Not built.** The sender could note that it has sent a manifest, and never begin again after that. But if the manifest never arrived and an outage outlasts the upload, that drops a run which cannot be replaced.
A true mend needs a tombstone that says why it was written, and a way for the API to tell that.
