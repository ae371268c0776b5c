# O1. Refusing cost as much as accepting

**How it showed.** At three times the full load, tiny linked queries waited 22 times longer, answers fell to a fifth, and nodes reported that they had lost etcd.
A third of the requests got neither an ID nor `busy`.

**Cause.** Every submission read etcd before admission, and again after a refusal. Nothing bounded how many were on their way, so they queued at etcd in front of
the leases and writes of accepted queries. A node whose request slots were full answered 503, so clients tried every other node too.

**Fix.** A node lets eight submissions in at a time, before any has touched etcd (`queries/door.rs`). Up to 52 may be inside or waiting, so fifty at once are never refused there,
however slow the machine. One more is overload: the queue is cut to one, and stays that short until nobody has been refused for a second. Places and refusals
go by how much each user has. A refusal must still find out whether its key is saved, which all of a node's refusals do together, in one call at a time (`queries/key_checks.rs`).
A new query that finds no request slot is `busy` in the same way.

The writes of a query's end and of its trace never wait, but with the submissions they may be only twelve. So when etcd or the store slows them, fewer new queries get in.
Repeats of saved queries that find no place go in four at a time, and a node asks for one spare lease at a time.

**Tests.** `door.rs`: `a_flood_is_refused_at_once_and_leaves_no_queue_and_no_user_outside`, `fifty_at_once_all_get_in_a_few_at_a_time`, `under_a_lasting_overload_hardly_any_query_waits_for_a_place`,
`new_queries_wait_for_the_last_writes_of_accepted_ones_and_never_the_reverse` and `a_flood_of_repeats_gets_in_a_few_at_a_time`. `leases.rs` `many_new_queries_at_once_ask_for_one_spare`;
`attacks.rs` `a_new_query_that_finds_no_room_is_busy_and_a_repeat_is_not`; `query_store_tests.rs` `of_many_keys_that_are_checked_together_each_gets_its_own_verdict`.
`contrail-bench overload tiny,tiny-killed` times it: [the figures](costs.md#in-an-overload).

**Cost.** More than 52 queries that reach one node at once are mostly refused, even if the cluster has room. A burst of slow submissions enters at 16 a second or more,
and while the store is out of reach a node takes about 24 quick queries a second.

**What failed.** The first door had a queue of four in an overload, and counted only submissions. At three times the full load the cores of the nodes, of etcd and of the store were all over 90% busy,
and queries waited up to 1.7 times as long. Twelve submissions on each node, at about 50 a second, are 0.24 s before the acknowledgement, which is what was measured.
The ends and traces of accepted queries came on top, and so did a spare lease for each submission, of which most were thrown away.

**The constants,** on three nodes of two cores, in two rounds each:

| places, writers, short queue | full load, a second | median wait from the send at three times that, s |
|---|---|---|
| 8, no limit, 4 (three rounds) | 140 to 145 | 0.29 to 0.40 |
| 8, 16, 2 | 138, 144 | 0.25 |
| **8, 12, 1** | 130, 131 | 0.21 |
| 6, 9, 1 | 125, 134 | 0.18 |

**What is left.** [O140](o140-a-burst-waits-at-the-door.md). This door also let slow submissions pile up, which is mended: [O141](o141-a-flood-piles-up-at-etcd.md).

**Not chosen.** A wait of 50 ms for a place. It refuses a burst of fifty cold queries, and makes a slow machine refuse sound work.
