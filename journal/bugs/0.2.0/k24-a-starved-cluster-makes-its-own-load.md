# K24. A starved cluster makes its own load (partly mended)

**Found** by CI, on a machine at a load near 500. `every_promise_holds_while_a_service_loses_its_followers` saw a graph 21.9 s late, against a limit of 20. Three faults had caused 60 takeovers.

**How it showed.** A campaign of the same shape did the same on two cores, beside two busy loops. The executors had a twentieth of the CPU, and the nodes' fronts and etcd most of the rest.
The follower was seldom late itself: the checker's request for the list of followers, which makes 17 calls to etcd, took 10 to 20 s.

**Cause.** Five reactions to slowness each made more work.

| reaction | fix |
|---|---|
| A planner gave up a worker after a second of silence, and with it its files | A node whose own timers are late waits 3.5 s |
| A read of the graph left a slow node for one that was slow a moment later. 436 reads took 3,481 assignments | A node that has lately been starved is not taken for a better place |
| Queries' leases lapsed, and readers gave up on coordinators | A starved node takes leases of 6 s, and bears with a coordinator for 2 s |
| Each poll of a query's status read etcd | Polls that wait at the same time share the next read |
| Each late call to etcd sent further copies | While answers are slow, all calls take turns to send one |

Tasks were preempted for memory at most nine times each, so that was no cause here.

**Cost.** On a starved cluster, a real death is noticed some seconds later.

**Tests.** The simulation's `starvation.rs`, `polls_that_come_during_a_slow_read_share_the_next_and_never_that_one`, `many_calls_to_a_slow_etcd_send_only_a_few_further_copies_between_them`.
The second and third fixes have no test of their own.
