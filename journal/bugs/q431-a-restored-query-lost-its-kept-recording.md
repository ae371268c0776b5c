# Q431. A restored query lost the recording that was kept for it

**How it showed.** A tester of the operator's procedures found it, on the running system. One user's query ran on a recording that its owner had deleted, so the bytes were [kept for it](s16-deletion-blocked.md).
After a backup, the loss of etcd and a restore, it failed at once as `bad_recording`, though every object was still in the store. `0bf8981` kept no folders.

**The cause.** Only the keys under `catalog/kept/` lead a query to such a folder. A backup left them out with the rest of the catalog, and no rebuild makes them.

**The fix.** A backup has those keys, ahead of the queries. The cleaner releases any whose folder is gone by then.
[Q510](q510-the-cleaner-came-before-the-restore.md) keeps the folder until then. [Q517](q517-a-deletion-after-the-backup.md) covers a deletion after the backup. A query whose bytes are gone all the same now says why: `unknown_recording`.

**The tests.** `what_is_kept_for_a_running_query_is_restored_before_the_query` (`etcd/backup.rs`), `what_a_backup_keeps_of_a_folder_that_is_gone_is_released` (`claims.rs`),
and `a_query_that_outlasts_its_deleted_recording_does_not_call_that_damaged` (`stored_answers.rs`).

**The cost.** One more read of etcd in each round of the cleaner. A query that meets real damage in a deleted recording reports the deletion.
