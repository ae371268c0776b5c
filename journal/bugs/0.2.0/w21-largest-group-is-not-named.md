# W21. The largest group was not named

**Found by** the tester of the clients.

**How it showed.** `acme` had 5,000 events, and was in `(others)`.

**Cause.** The first 10,000 names got the room.

**Fix.** If some name finds no room, a second pass counts the frequent ones, which the first has found by the algorithm of Misra and Gries. Every group with over a 10,000th of the events is named. **Cost:** that second pass.

**Test.** `the_largest_group_is_named_and_counted_though_it_comes_after_many_others`.
