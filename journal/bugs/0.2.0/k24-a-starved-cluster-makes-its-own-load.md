# K24. A starved cluster makes its own load (partly mended)

**Found** by CI, on a machine at a load near 500. `every_promise_holds_while_a_service_loses_its_followers` saw a graph 21.9 s late, against a limit of 20. Three faults had caused 60 takeovers.

**How it showed.** A campaign of the same shape did the same on two cores, beside two busy loops. The executors had a twentieth of the CPU, and the nodes' fronts and etcd most of the rest.
The follower was seldom late itself: the checker's request for the list of followers, which makes 17 calls to etcd, took 10 to 20 s.

**Cause.** Six reactions to slowness each made more work.

| reaction | fix |
|---|---|
| A planner gave up a worker after a second of silence, and with it its files | A node whose own timers are late waits 3.5 s |
| A read of the graph left a slow node for one that was slow a moment later. 436 reads took 3,481 assignments | A node that has lately been starved is not taken for a better place |
| Queries' leases lapsed, and readers gave up on coordinators | A starved node takes leases of 6 s, and bears with a coordinator for 2 s |
| Each poll of a query's status read etcd | Polls that wait at the same time share the next read |
| Each late call to etcd sent further copies | While answers are slow, all calls take turns to send one |
| After a slow look at etcd, a node compared it with the store, and that result was out of date at once | It is dated by its last read |

Tasks were preempted for memory at most nine times each, so that was no cause here.

| one run each, on a shared machine | its load | seconds, about | queries ended | workers lost as silent | takeovers | longest wait for the graph |
|---|--:|--:|--:|--:|--:|--:|
| before, unoptimised nodes | 90 to 250 | 260 | 85 | 1,165 | 41 | 24 s |
| before, release build | 90 to 250 | 230 | 333 | 116 | 34 | 15 s |
| the first, second and fourth fixes | 250 | 370 | 598 | 0 | 69 | 34 s |
| all but the sixth | 250 to 370 | 310 | 396 | 0 | 34 | 49 s |

**So the nodes no longer lose each other, but these runs do not show that the graph is less late.** Their loads differ too much. Three builds side by side, at a load of 420, all nearly stood still.
The sixth fix aims at the slow requests, and came too late for the table.

**Left.** Once a call to etcd takes 0.75 s, every look is too late to follow on the last, and needs the store. A request then took 8 to 12 s. To trust a look for longer would weaken the guard against a rollback, so we did not.
In the last run a query took 232 s, and the checker gave up after its first fault. K27 was not traced apart from this.

**Cost.** On a starved cluster, a real death is noticed some seconds later.

**Tests.** The simulation's `starvation.rs`, `polls_that_come_during_a_slow_read_share_the_next_and_never_that_one`, `many_calls_to_a_slow_etcd_send_only_a_few_further_copies_between_them`.
The second, third and sixth fixes have no test of their own. The others were not run without their fixes.
