# K7 (S660). A deleted live run comes back

**Found by** a test, before 0.2.0.

**How it showed.** The cluster saved a run's first length, and the reply was lost. Somebody deleted the run, and the sender uploaded it again.

**Cause.** `unknown_upload` meant both "abandoned" and "deleted", and a sender that had heard of no save had to begin again.

**Fix.** A tombstone now says whether its folder had been saved, which the notice before it already knew. A sender names the upload that it `replaces`, and the node refuses if that was a claim. The spool stays, and `contrail upload SPOOL` still sends a whole one on purpose. A new error code for the heartbeat would have been simpler, but programs of 0.2.0 expect `unknown_upload`.

**Cost.** One more parameter, which nodes of 0.2.0 ignore. Their tombstones are empty, and count as those of abandoned uploads.

**Test.** `a_run_that_is_deleted_before_its_sender_has_heard_of_any_save_stays_deleted`, which was expected to fail until now.
