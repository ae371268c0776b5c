# After U1. Queries that wait for a follower are refused on a half-idle cluster

**Mended.** [The fix for U1](u1-live-queries-pass-no-admission.md) caused it. A tester suspected it, from the one query of 60 that was accepted.

**Cause.** A waiting query held its place for as long as the graph took, which is up to 8 s, though its read would take half a second. So the queue was full at a small part of the full load.

**Fix.** A waiting query is booked for as long as the recent reads of its kind took, behind those booked before it, and then gives its place up. Its read does not stand in the queue a second time, unless it lasts over 8 s.
At half the load none of 537 is refused, and at three times the full load the waits do not grow.

**An attempt that fell short.** While those reads still stood in the queue, 3 of 262 were refused at half the load: they came just as the graph did.

**Cost.** This is the one place where admission predicts from earlier queries. A read that comes just after the graph can wait behind up to 8 s of others. Costly narrow queries are still bounded only loosely.

**Tests.** `wide_queries_that_wait_for_a_follower_are_refused_only_under_overload`, and the same for `queries_of_one_part`.
