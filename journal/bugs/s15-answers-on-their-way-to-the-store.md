# S15. No pool counted the answers that a node was writing

**How it showed.** Found by reading. Each of up to 128 writers held its first parts unpaid, which is 1.5 GiB. Nor were finished answers that linger in the plan.

**Fix.** Beyond 128 KiB a writer reserves 12 MiB from a pool that users share fairly, until its answer is stored. All of it is in `MemoryPlan` now.
A writer that finds no room for 30 s lets its query go, since its job may hold workers that the other writers wait for.

**Test.** `cluster/answers/src/tests.rs` `a_writer_pays_before_it_holds_much_and_until_its_answer_is_stored`.

**Cost.** A node of 4 GiB writes ten large answers at once, five for one user, and one of 24 GiB 32. Others wait, but see [Q42](q42-quick-query-waits-for-writers.md). Large nodes lend half as many spare parts as before.
