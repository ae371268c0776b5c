# Q517. A restored query failed if its recording was deleted after the backup

**How it showed.** A tester of the fix of [Q431](q431-a-restored-query-lost-its-kept-recording.md) found it, on the running system. The query failed as `unknown_recording`, though every object was in the store.

**Cause.** The backup was older than the keys that lead a query to a kept folder.

**Fix.** The notice of [Q510](q510-the-cleaner-came-before-the-restore.md) lists the kept lengths, and a rebuild makes the keys from it.

**Test.** `claims.rs` `a_kept_folder_outlasts_the_loss_of_etcd_but_not_for_ever`. **Cost.** None.

**Left.** A notice lists at most 120 lengths of one run.
