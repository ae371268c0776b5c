# Q20. Other stalls

**How it showed.** (a) A link that was taken over was offered little disk, and cold queries evict each other's summaries. (b) Sick executors or a full disk hold queries for 4 to 12 s. (c) A slow reader holds memory. (d) A query that stalls its workers stops them all.

**Fix.** For (c), any job that waits takes that memory with a lease on the floor, after 10 s: `shares.rs` `a_slow_reader_does_not_keep_the_memory_from_a_later_query`. For (a), a dead planner's files are now deleted ([Q6](q6-dead-planners-files.md)), but it is not known whether they were the cause.
In the simulation a link that is taken over loses no summary that fits: `losses.rs` `a_link_that_is_taken_over_keeps_the_summaries_that_fit`.

**Evictions (a).** Cold queries that each fit the disks, but not together, all replayed at once, since a worker offered a later planner all that the earlier had not sealed *yet*. The later ones then lost what they had made.
Now orders say how much a planner has yet to seal, and a later planner begins only what fits beside that (`worker/room.rs`, `planner/room.rs`). Three more things had to hold, each found by the test's evictions:
a new planner counts as the latest until its workers know its job; a wide job keeps its place on the disks as it sinks; and a planner whose run fits waits for the worker that has room.
The test is `cold_queries_that_each_fit_the_disks_do_not_evict_each_others_summaries`. It costs a field in orders and one in reports, and cores may idle while the earlier query's passes run.
Claiming only a worker's even share of what is unsealed was not enough, since epochs go wherever there is room.
At first two planners could wait for each other, at workers that had joined at different times and ranked them differently (`cramped-storm` seed 93000002). So a wait now goes by tiers and tickets, on which all workers agree ([Q18](q18-planner-cut-off-from-files.md)).

**A query that stalls its workers (d).** A lost worker counted against no query, so its tasks went to the next worker, and to each that came back. Failing the query for that would fail sound ones under steady losses,
so the harm is limited instead (`planner/quarantine.rs`). Work that was lost with two machines runs on its coordinator's node, where the count of lost coordinators ends a guilty query. After three machines, the workers that join are tried
one at a time, 10 s after the last was lost and twice as long each time, until one finishes a task. A query that has lost two coordinators begins that way. Only workers that lived at the same time count as different machines, so one that is
killed again and again starts none of this, and a worker that was only paused is forgiven when it comes back.

The tests are in `losses.rs`: `a_query_that_stops_its_workers_is_given_up_before_it_has_stopped_each_twice`, `an_epoch_that_stops_its_workers_goes_to_its_coordinator_after_two`,
`a_query_that_has_lost_two_coordinators_uses_two_nodes_until_it_has_proved_harmless` and `a_query_that_has_lost_most_of_its_workers_by_bad_luck_uses_their_successors`.
An unlucky job goes without some workers for about the time of one task, and jobs have one more field. The first tasks of a query go to all workers at once, so nothing can spare those ([Q137](q137-new-planner-counts-anew.md)).
Suspecting a whole epoch after two losses failed `an_epoch_is_not_blamed_for_deaths_at_different_places_in_it`, so a replay must be lost twice at the same place.

**A machine whose executors keep freezing or crashing (b).** At `90b06a4d` a warm lookup stood still for 58 s on a node of one core whose executors were frozen, while that node was given over 40 further tasks.
Each planner learnt by itself that the worker was sick, and forgot it after a second. So tasks came faster than they could be found stalled, at 3 s each, and the lookup queued among them. [Q120](q120-later-jobs-take-the-turn.md) may have kept it at the back.

Now the worker probes itself after a failure, with an executor that has no guest, so that a poisonous guest cannot make it look sick (`worker/health.rs`). While probes fail, every planner takes its tasks away and gives it none.
The tests are `sickness.rs`, where a lookup waited up to 96 s before, and `losses.rs` `a_later_query_does_not_try_a_machine_whose_executors_keep_crashing`.

That costs one small process, outside the pool, for 2 s after a failure, and a field in workers' reports. Finding a frozen machine takes about 6 s: one task's stall and one probe's. A machine so starved that a probe is silent for 3 s loses its tasks too.
A probe does not try the disk, and faults that come less often than every 2 s may pass it. Giving lookups leases was not tried: each would only have stalled sooner.
