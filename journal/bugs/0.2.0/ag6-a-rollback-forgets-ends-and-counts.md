# AG6 (the rest). A rollback forgot a run's end, and a user's deleted uploads

**Found by** the second tester of the histories. It broke P264 and P288.

**How it showed.** Searches of times after a killed run stayed incomplete, and a user passed `uploads_per_user`.

**Cause.** Only etcd had either fact.

**Fix.** The end lies among the folder's labels, which every rebuild lists anyway, and leaves a mark. Each user's count of tombstones has a copy in the store, up to which a rebuild raises etcd's.

At first the count was stored before the vote on the tombstone. Deletions then lost all 100 races of `voters_who_take_turns_at_any_steps_reach_one_verdict`, so it now follows the tombstone.

**What is left.** If the count's write fails, the deletion still succeeds, and the store is short until the user's next one.

**Cost.** One read and one write of the store for each deletion, and one read for each such user in each round of the cleaner. The report of an end now needs the store.

**Tests.** `a_run_that_is_over_stays_so`, `a_rollback_gives_a_user_no_further_uploads`.
