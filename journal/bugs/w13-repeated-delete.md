# W13. A repeated DELETE was forbidden

**How it showed.** If another user still had a claim, the repeat of a deletion by ID got 403.

**Cause.** Having no claim was reported as having no right.

**Fix.** It is 404 `unknown_recording`. The message names another claim only if the caller may read that one.

**Tests.** `greedy_users.rs` `a_repeated_deletion_is_not_forbidden`.

**Cost.** An outsider's `DELETE` is 404 too, since a former owner cannot be told from one.
