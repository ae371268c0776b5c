# S450. Another user's upload of the same run took an asker's answer from her

**How it showed.** A tester found it, on the running system. Ann asked a query and deleted her recording. Bob then uploaded the same run, privately.
Ann got 403 for her own query, and Bob could read it. She also lost it if his claim had come first.

**Cause.** A recording counted as deleted only while no claim had its ID, and anybody with a copy can give the ID a claim.

**Fix.** A query's recording counts as deleted once all the claims that held it at the start are gone. The record had them for the audit log, from a cache.
They now come from the read that every submission makes. The record also names the claim that let its user in, and the user keeps the query once that claim is deleted.
A reader who is removed from a claim that stays is refused as before. Lists, and the repeat of a submission, go by the same rule.
This fix at first left the user too much: see [S490](s490-a-kept-query-reads-a-private-claim.md).

**Tests.** `cluster_queries/access.rs` `a_later_upload_of_a_deleted_run_leaves_its_queries_with_their_users` and
`a_user_who_deletes_her_claim_keeps_her_answers_though_another_has_one`, which failed before.

**Cost.** One more field in a query's record. If Bob uploads after Ann has asked, and she deletes only then, he loses her query at that moment, since nothing says which came first.
A query of 0.1.0, a link, and a query on a recording with 32 claims or more do not know all their claims, so the readers of any claim still read them.
