# Q20. Other stalls

**How it showed.** (a) A link that was taken over was offered little disk, and cold queries evict each other's summaries. (b) Sick executors or a full disk hold queries for 4 to 12 s. (c) A slow reader holds memory. (d) A query that stalls its workers stops them all.

**Fix.** For (c), any job that waits takes that memory with a lease on the floor, after 10 s: `shares.rs` `a_slow_reader_does_not_keep_the_memory_from_a_later_query`. For (a), a dead planner's files are now deleted ([Q6](q6-dead-planners-files.md)), but it is not known whether they were the cause.
In the simulation a link that is taken over loses no summary that fits: `losses.rs` `a_link_that_is_taken_over_keeps_the_summaries_that_fit`.

**Still open.** For (b), each planner learns by itself that a worker is sick, and forgets it after a second or two. `losses.rs` `a_later_query_does_not_try_a_machine_whose_executors_keep_crashing` is expected to fail.
A worker would have to probe itself, since a poisonous guest must not make it look sick. 
For (a), cold queries that each fit the disks, but not together, all replay at once, and the later ones lose what they have made: `cold_queries_that_each_fit_the_disks_do_not_evict_each_others_summaries`.
They do end, but `cramped-storm` seed 91000124, with seven queries on two nodes that cannot exchange files, was seen to miss its 900 s that way.
For (d), a lost worker counts against no query: `a_query_that_stops_its_workers_is_given_up_before_it_has_stopped_each_twice`. Both are expected to fail.
Counting lost workers would fail sound queries under steady losses, unless a node that starts again could tell which task had stalled it. No fix has been tried for these three.

**A standstill beside a frozen machine.** At `90b06a4d` a warm lookup held one task on a node of one core whose executors were frozen, and did nothing for 58 s, until the fault was lifted. That node was given over 40 further
tasks in that minute, and each stalled. Likely the lookup was suspended behind them: a suspended executor is never found stalled, and a lookup gets no lease unless it lacks memory. It has no test of its own.
