# Q120. A query lost its turn whenever a later one of its user ended

**How it showed.** By reading, and then in the simulation: beside another user's steady queries, an accepted query never ran while its own user kept asking and cancelling others.

**Cause.** Users take turns ([S2](s2-endless-query.md)): when a job ended, all of its user's other jobs went behind those of other users. Later jobs, which had ended elsewhere or been cancelled, could do that without end.

**Fix.** Only the jobs that came after the one that ended go back. So a job goes back at most once for each earlier one of its user.

**Test.** `shares.rs` `a_query_does_not_lose_its_turn_to_its_users_later_ones`.

**Cost.** None.
