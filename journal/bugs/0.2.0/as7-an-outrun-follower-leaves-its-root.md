# AS7. A follower that lost its race left its objects in the store

**Found by** the project's own tests.

**How it showed.** `followers_that_race_leave_one_whole_graph` once waited five minutes for the followers to be done with one root left. Two had begun at the same tip, and none came after them.

**Cause,** by reading. Strays are found only by a follower's first listing. What the loser stored after the winner's listing stayed until the run was deleted.

**Fix.** The loser waits until the stream has no follower, and then calls one to tidy it. A loser that dies first still leaves its strays.

**Cost.** One more listing after each lost race.

**Test.** That one. It does not force the order, and had passed before.
