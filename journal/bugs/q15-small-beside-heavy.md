# Q15. Small queries stood still beside heavy ones

**How it showed.** The fault checker's small queries stood still for up to 20 s, with no fault. The simulation shows the same; that this was the checker's cause is inferred.

**Cause.** All `interactive` jobs went by ticket, so a small query's replay waited for all replays of an earlier narrow query on a huge run.

**Fix.** `interactive` has levels, and a planner deals replays by class and level. The level follows from the usual cost of the span, and not from the measured pace: otherwise a job would sink as it was measured, behind later ones of its size.

**Tests.** `shares.rs` `a_small_narrow_query_does_not_wait_for_an_endless_one`.

**Cost.** A large narrow query is up to about twice as slow beside a stream of small ones.
