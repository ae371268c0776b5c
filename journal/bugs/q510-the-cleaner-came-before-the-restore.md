# Q510. The cleaner emptied a kept folder before the restore

**How it showed.** The author of the fix of [Q431](q431-a-restored-query-lost-its-kept-recording.md) found it, by reading. Between the loss of etcd and the restore, etcd knows of no query.
So the cleaner emptied a deleted folder that was kept for one, and the restored query failed.

**Cause.** Only etcd knew that the folder was kept.

**Fix.** A deletion that keeps its folder puts a notice there. A rebuild that finds the notice in a folder that etcd does not know leaves the bytes, and what a backup brings back for them, for a week.

**Test.** `claims.rs` `a_kept_folder_outlasts_the_loss_of_etcd_but_not_for_ever`.

**Cost.** One more read of etcd for each deletion. After the loss of etcd, those bytes take space for a week, even if the queries end sooner.

**Left.** Nothing tells whether a backup will ever come, and deleted bytes must go, so the wait has an end. And a query that ended between the backup and the loss is restored as running, with its bytes gone.
