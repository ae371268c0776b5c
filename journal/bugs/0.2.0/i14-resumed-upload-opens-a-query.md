# I14. An upload that began before a query opened it

**Found by** the tester of the later fixes.

**How it showed.** As M9, but Bob had opened his upload before Ann asked, and finished it after the deletion.

**Cause.** A query that might have left a claim out guessed from a time whether it had. The time was that of the upload's beginning.

**Fix.** It no longer guesses: a claim that a query does not name never shows that its recording stayed. The time of saving would not have done either, since an early claim can grow into the same ID later.
A query now names up to 128 claims, in place of 32.

**Cost.** If a recording has over 128 claims, and all the named ones are deleted, the readers of the others no longer see the query. Its user does.
Queries of 0.1.0 and links of 0.2.0 name no claim at all, and still go by the time. They expire within a week of the upgrade.

**Tests.** `a_later_upload_of_a_deleted_run_leaves_its_queries_with_their_users` now begins the later upload before the query.
