# S2. One endless query starved all others

**How it showed.** A narrow query on a run of 2^48 instructions stayed `interactive`, and no later one of that class got a core.

**Cause.** That class had no levels, and the scheduler knew no users.

**Fix.** `interactive` has levels, so the endless query sorts behind all smaller ones and lives on the floor ([Q5](q5-lower-classes-starve.md)). A job names its user (`Engine::for_user`).
Within a level users take turns, job by job, and users have equal claims on the floor. A stream of one user's small queries leaves another's large one half of the cores ([O3](o3-later-queries-take-the-cores.md)).
It gives way to smaller queries of later classes too ([S380](s380-endless-query-outranks-wide-ones.md)).

**Tests.** `shares.rs` `a_small_narrow_query_does_not_wait_for_an_endless_one` and `users_whose_queries_are_of_one_size_take_turns`.

**Cost.** The messages between nodes have a new field. Views still run on one account for all users.

**Other ways.** Sorting users by the CPU time that they have had was rejected: each new user would overtake every accepted query, and a burst would end all together.
