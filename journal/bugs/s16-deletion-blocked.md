# S16. Another user could block a deletion

**How it showed.** Relabelling one claim without pause made the deletion of another fail as contended. A reader's query blocked the owner's deletion, and she
could not cancel it.

**Cause.** The deletion needed the other claim to stay unchanged. Only a query's user and administrators could cancel it.

**Fix.** It needs only that the other folder still has the length. Under the query of another user, the claim now goes at once: it is in no list, nobody can read it, and no query begins on it.
Its folder is kept, for workers alone, until the queries that were running have ended. So they get their answers, and nobody can cancel them but their users and administrators.

A deletion is still refused under a query that its sender could cancel, and an expiry under any. So one user cannot keep deleted bytes in the store with queries of their own, but for one that begins during the deletion, and then [the bytes still count](s321-own-query-keeps-deleted-bytes.md).

**Tests.** `identity.rs` `relabelling_one_claim_does_not_keep_another_from_being_deleted`; `claims.rs` `a_deleted_run_is_kept_for_the_running_queries_of_others_and_for_nobody_else`;
`stored_answers.rs` `anothers_query_keeps_no_owner_from_deleting_and_still_gets_its_answer`; `greedy_users.rs` `an_owner_cannot_cancel_the_query_of_a_reader`.

**Cost.** The space comes back only after those queries. A pin in etcd names its user. A query that 0.1.0 saved still blocks the deletion, and so does any query while the nodes are of several editions,
since a node of 0.1.0 cannot read a kept folder and would empty it (`nothing_is_deleted_under_a_query_in_the_middle_of_an_upgrade`).

**Other ways.** At first whoever had every claim could cancel any query on the recording. That broke the promise that no user can cancel another's query, as would a deletion that ends the queries by itself.
Removing the readers and waiting is not enough: a former reader can upload a copy, begin a query, and delete the copy, again and again.

**What "not deleted under a running query" can mean.** If the ID had to stay known while another user's query runs, and the owner may not end that query, then that user would decide when her deletion takes effect. That is this bug.
To answer 204 and keep the ID known would break "once deleted stays so". So the promise holds for all that the query reads, and the query gets its answer; only the ID goes sooner.
