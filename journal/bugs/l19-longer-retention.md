# L19. A longer retention expired answers early

**How it showed.** After `query_retention_seconds` went from 20 to 200, a query was gone 83 s after its end.

**Cause.** The calendar kept etcd's revision at 168 steps of time, but not the steps' lengths. So short steps counted as long ones.

**Fix.** Each step has the time that a reaper's steady clock measured since the one before, and ages are sums of those (`queries/calendar.rs`).

**Test.** `query_store_tests.rs` `a_longer_retention_does_not_take_short_steps_for_long_ones`.

**Cost.** The calendar has a new key, since the old one cannot say how long its steps were. So each query is kept for a full retention from the upgrade on.
