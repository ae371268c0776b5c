# Q300. Links that nobody had asked for piled up, and starved every link

**How it showed.** In a campaign on 100 nodes of one core, on a machine of 32, no new link ended in 240 s. Links of 3 to 10 core-seconds took 120 to 390 s.

**Cause.** A link follows each first query, about one every two seconds there. Those of small recordings were admitted as lookups, each by its own planner's node, so nothing bounded them. They sank to `background` at once,
where the floor ended far fewer than came. After four minutes about 60 were under way, and the one that a user waited for stood behind them all. Or it was `busy`, since the larger ones held the window's least places (O240).
Each link also has a planner, which exchanges two messages with each of its workers in every tick, even while it only waits: 120,000 a second for that pile. On one machine these take the CPU from etcd too (Q301).

**Fix.** A job knows that it is unasked. The lowest worker judges all of those, admits six (`UNASKED_LINKS_MAX`), and gives them none of a window's least places. They are served a level below links of their size that were asked for.
Ones that have sunk far do not count, so endless ones keep nobody out. A link that is refused behind its query asks again for about four minutes, as that of an upload always did.

**Tests.** In the simulation's `shares.rs`, `links_that_nobody_asked_for_do_not_pile_up` (55 were under way) and `a_link_that_is_asked_for_ends_beside_a_flood_of_others`.
In `cluster_queries/shares.rs`, `a_link_that_finds_no_room_behind_its_query_begins_once_there_is_some`. In two more such campaigns, on a machine that others loaded too, the links that were asked for took 26 to 93 s.

**Two flaws of the first fix.** One user's flood could hold all six places, so two more are kept for users who have none (`one_users_flood_of_unasked_links_does_not_keep_out_that_of_another`).
And a link that waited behind a query could undo the cancellation of another, or the deletion of its graph. It now gives up once another link of that graph has ended, which etcd notes under `past-links/`
(`query_store_tests.rs` `a_link_waits_for_room_only_until_another_of_its_graph_has_ended`). That of an upload still waits until it has been admitted, as it always did.

**Cost.** A burst of new recordings is linked later, and on a cluster that stays busy many are linked only behind a later query. A link that has waited may have to replay again. Jobs have a new field in the messages between nodes.

**What is left.** A `PUT` that joins an unasked link does not move it ahead of the other five. A planner still talks to all of its workers in every tick. In that campaign the nodes' own threads take about as much CPU as their executors.
