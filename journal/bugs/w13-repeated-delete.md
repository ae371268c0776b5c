# W13. A repeated DELETE was forbidden

**How it showed.** If another user still had a claim, the repeat of a deletion by ID got 403.

**Cause.** Having no claim was reported as having no right.

**Fix.** It is 404 `unknown_recording`. The message names another claim only if the caller may read that one.
An outsider still gets 403, as on every route. To tell a former owner from one, the transaction that dooms a claim notes who deleted it, under a lease of a day.
A request that names a claim with a tombstone is 404 at any time.

**Tests.** `greedy_users.rs` `a_repeated_deletion_is_not_forbidden` and `an_outsiders_deletion_is_forbidden_but_no_repeat_by_a_former_owner`; `access.rs` `only_its_readers_reach_a_recording`.

**Cost.** A small key and a lease in etcd for each deletion. A repeat that names no claim is 403 again if etcd has lost that key and the other claims are private.

**Other ways.** At first every `DELETE` without a claim was 404, which broke the promise of 403 for outsiders.
