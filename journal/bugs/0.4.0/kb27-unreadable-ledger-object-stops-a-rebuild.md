# KB27. One unreadable object of the ledger keeps a rebuild from ending

**This is still open.**

**Who found it.** The reviewer of 0.4.0, from reading. The tester of the metadata showed it on the real programs.

**How it shows.** The store fails on one object under `ledger/`, and etcd is emptied. Every request gets 503 until an operator repairs or deletes the object, which the rebuild's progress names.

**Cause.** One object may hold nearly all queries and tokens, and nothing else says which.

**What has changed.** If the first node meets such an object while etcd is sound, it stores the entries again from etcd ([KB1](kb1-damaged-ledger-line-loses-a-token.md)). Deleting the object then loses nothing, and it no longer holds up compaction.

**Not chosen.** Ending the rebuild without the object. A cancelled query whose end is in it would run again and end otherwise, its tokens would be called unknown, and a recording could be deleted under its running queries.
Each of those needs a state for "not known yet" first.

**Tests.** `ledger_tests/damage.rs`: `an_object_that_turns_unreadable_while_etcd_lives_can_be_deleted_without_a_loss`, and `a_rebuild_ends_though_one_object_of_the_ledger_stays_unreadable`, which is expected to fail.
