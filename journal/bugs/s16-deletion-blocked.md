# S16. Another user could block a deletion

**How it showed.** Relabelling one claim without pause made the deletion of another fail as contended. A reader's query blocked the owner's deletion, and she
could not cancel it.

**Cause.** The deletion needed the other claim to stay unchanged. Only a query's user and administrators could cancel it.

**Fix.** It needs only that the other folder still has the length. Whoever has every claim may cancel any query on the recording, and can keep new ones away by
removing the readers.

**Tests.** `identity.rs` `relabelling_one_claim_does_not_keep_another_from_being_deleted`; `greedy_users.rs`
`an_owner_can_cancel_the_query_that_keeps_her_from_deleting`.

**Cost.** An owner can now end her readers' queries.

**Other ways.** A deletion that ends the queries by itself was rejected: it is promised that none happens under a running query.
