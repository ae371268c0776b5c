# Q20. Other stalls

**How it showed.** (a) A link that was taken over was offered little disk, and cold queries evict each other's summaries. (b) Sick executors or a full disk hold queries for 4 to 12 s. (c) A slow reader holds memory. (d) A query that stalls its workers stops them all.

**Fix.** For (c), any job that waits takes that memory with a lease on the floor, after 10 s: `shares.rs` `a_slow_reader_does_not_keep_the_memory_from_a_later_query`. For (a), a dead planner's files are now deleted ([Q6](q6-dead-planners-files.md)), but it is not known whether they were the cause.
In the simulation a link that is taken over loses no summary that fits: `losses.rs` `a_link_that_is_taken_over_keeps_the_summaries_that_fit`.

**Evictions (a).** Cold queries that each fit the disks, but not together, all replayed at once, since a worker offered a later planner all that the earlier had not sealed *yet*. The later ones then lost what they had made.
Now orders say how much a planner has yet to seal, and a later planner of the class begins only what fits beside that (`worker/room.rs`, `planner/room.rs`). Three more things had to hold, each found by the test's evictions:
a new planner counts as the latest until its workers know its job; a wide job keeps its place on the disks as it sinks; and a planner whose run fits waits for the worker that has room.
The test is `cold_queries_that_each_fit_the_disks_do_not_evict_each_others_summaries`. It costs a field in orders and one in reports, and cores may idle while the earlier query's passes run.
Claiming only a worker's even share of what is unsealed was not enough, since epochs go wherever there is room.

**Still open.** For (d), a lost worker counts against no query: `a_query_that_stops_its_workers_is_given_up_before_it_has_stopped_each_twice`. It is expected to fail.
Counting lost workers would fail sound queries under steady losses, unless a node that starts again could tell which task had stalled it. No fix has been tried.

**A machine whose executors keep freezing or crashing (b).** At `90b06a4d` a warm lookup stood still for 58 s on a node of one core whose executors were frozen, while that node was given over 40 further tasks.
Each planner learnt by itself that the worker was sick, and forgot it after a second. So tasks came faster than they could be found stalled, at 3 s each, and the lookup queued among them. [Q120](q120-later-jobs-take-the-turn.md) may have kept it at the back.

Now the worker probes itself after a failure, with an executor that has no guest, so that a poisonous guest cannot make it look sick (`worker/health.rs`). While probes fail, every planner takes its tasks away and gives it none.
The tests are `sickness.rs`, where a lookup waited up to 96 s before, and `losses.rs` `a_later_query_does_not_try_a_machine_whose_executors_keep_crashing`.

That costs one small process, outside the pool, for 2 s after a failure, and a field in workers' reports. Finding a frozen machine takes about 6 s: one task's stall and one probe's. A machine so starved that a probe is silent for 3 s loses its tasks too.
A probe does not try the disk, and faults that come less often than every 2 s may pass it. Giving lookups leases was not tried: each would only have stalled sooner.
