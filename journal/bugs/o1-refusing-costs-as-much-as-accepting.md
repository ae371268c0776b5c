# O1. Refusing cost as much as accepting

**How it showed.** At three times the full load, tiny linked queries waited 22 times longer, answers fell to a fifth, and nodes reported that they had lost etcd.
A third of the requests got neither an ID nor `busy`.

**Cause.** Every submission read etcd before admission, and again after a refusal. Nothing bounded how many were on their way, so they queued at etcd in front of
the leases and writes of accepted queries. A node whose request slots were full answered 503, so clients tried every other node too.

**Fix.** A node lets eight submissions in at a time, before any has touched etcd (`queries/door.rs`). Up to 56 more wait, so fifty at once are never refused there,
however slow the machine. One more is overload: the queue is cut to four, and stays that short until nobody has been refused for a second. Places and refusals
go by how much each user has. A refusal must still find out whether its key is saved, which all of a node's refusals do together, in one call at a time (`queries/key_checks.rs`).
A new query that finds no request slot is `busy` in the same way.

**Tests.** `door.rs` `a_flood_is_refused_at_once_and_leaves_no_queue_and_no_user_outside` and `fifty_at_once_all_get_in_a_few_at_a_time`;
`attacks.rs` `a_new_query_that_finds_no_room_is_busy_and_a_repeat_is_not`; `query_store_tests.rs` `of_many_keys_that_are_checked_together_each_gets_its_own_verdict`.

**Cost.** More than 64 queries that reach one node at once are mostly refused, even if the cluster has room. A burst of slow submissions enters at 16 a second or more.

**Not chosen.** A wait of 50 ms for a place. It refuses a burst of fifty cold queries, and makes a slow machine refuse sound work.

**Still open.** [Timed](costs.md) at three times the full load, accepted tiny queries kept within 1.2 times their wait in one run of three, and took 1.5 and 1.7 times in the others. No test shows that yet.
