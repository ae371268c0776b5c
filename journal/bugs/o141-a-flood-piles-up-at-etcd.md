# O141. One user's flood piled up at a slow etcd

**How it showed.** One user kept 300 tiny queries under way. Another, who asked once a second, waited 1.0 s on average and was once turned away with 503. The flooder's accepted queries took up to 29 s from the send,
and nodes said "others keep changing the same entries in etcd". With etcd's members stopped for 0.25 s of every 0.35, such a flood also cost nodes their leases.

**Cause.** A user's submissions are each saved only if that user has started nothing since its share was read. Of 24 at once one succeeded, and the others wrote again, up to 32 times.
That made them slow, and a slow submission gave back its place at [the door](o1-refusing-costs-as-much-as-accepting.md) after 0.5 s and no longer counted, so yet more got in.

**Fix.** A node saves one query of each user at a time (`queries/saves.rs`). If etcd fails one, those that waited behind it fail with it.
An overdue submission still makes way, but counts until it ends: a node has at most 104 under way, one user 52, and a user who is being refused eight.

**Tests.** `query_store_tests.rs` `fifty_saves_of_one_user_cost_etcd_a_write_each`. `door_load_tests.rs`: `submissions_do_not_pile_up_at_an_etcd_that_is_slow`,
`nor_do_those_of_many_users_and_the_door_then_opens_by_itself` and `one_users_stalled_submissions_do_not_keep_out_the_fifty_of_another`.

**Timed** in three floods of 21 s each, on three nodes of two cores, with cores of their own for etcd and the store:

| | before | after |
|---|---|---|
| the second user's median wait, s (0.04 to 0.07 alone) | 0.35 to 0.64 | 0.12 |
| the flooder's longest wait from the send, s | 15 to 18 | 0.7 to 0.9 |
| its answers | 466 to 1,049 | 1,241 to 1,777 |
| 503s | 458 to 589 | 0 |
| the full load of `tiny`, a second (one round) | 140 | 138 |

With etcd stuttering as above, 200 clients of one user had waited up to 44 s. Now they wait up to 2.3 s, none gets 503 and no node loses its lease. Nor does one under 400 clients of 58 users.
Each of these ran once. A node still repeats every call that takes over 250 ms (`etcd/src/failover.rs`), so a slower etcd gets several copies of each of the 104.

**Cost.** While 104 submissions are stuck at a node, further ones wait at its door or are `busy`. A user's saves on different nodes still conflict, and one that loses 32 times gets 503.
