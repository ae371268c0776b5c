# Q20. Other stalls

**How it showed.** (a) A link that was taken over was offered little disk, and cold queries evict each other's summaries. (b) Sick executors or a full disk hold queries for 4 to 12 s. (c) A slow reader holds memory. (d) A query that stalls its workers stops them all.

**Fix.** For (c), any job that waits takes that memory with a lease on the floor, after 10 s: `shares.rs` `a_slow_reader_does_not_keep_the_memory_from_a_later_query`. For (a), a dead planner's files are now deleted ([Q6](q6-dead-planners-files.md)), but it is not known whether they were the cause.

**Still open.** For (b), each planner learns by itself that a worker is sick, and forgets it after a second or two. `losses.rs` `a_later_query_does_not_try_a_machine_whose_executors_keep_crashing` is expected to fail.
A worker would have to probe itself, since a poisonous guest must not make it look sick. Nothing has been tried for (b) or (d), and (a) and (d) have no test.
