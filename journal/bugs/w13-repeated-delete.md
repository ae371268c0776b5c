# W13. A repeated DELETE was forbidden

**How it showed.** If another user still had a claim, the repeat of a deletion by ID got 403.

**Cause.** Having no claim was reported as having no right.

**Fix.** It is 404 `unknown_recording`. The message names another claim only if the caller may read that one.
An outsider still gets 403, as on every route. To tell a former owner from one, a deletion leaves an empty note in the store, which counts for a day and is then cleaned. At first that was in etcd, whose loss made the repeat 403 again.
A request that names a claim with a tombstone is 404 at any time.

**Tests.** `greedy_users.rs` `a_repeated_deletion_is_not_forbidden` and `an_outsiders_deletion_is_forbidden_but_no_repeat_by_a_former_owner`; `access.rs` `only_its_readers_reach_a_recording`;
`repeats.rs` `a_deletion_is_known_for_a_repeat_after_etcd_is_lost`.

**Cost.** One more write to the store for each deletion, and a listing in each round of cleaning. While the store is away, an outsider's `DELETE` is 503.

**Other ways.** At first every `DELETE` without a claim was 404, which broke the promise of 403 for outsiders.
