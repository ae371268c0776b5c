# A3. A member of etcd that failed while it rejoined kept all others out (half open)

**Found by** the tester of the promises.

**How it showed.** It held etcd's only place for a learner for good, if its disk hung, or if it died just after it had taken that place.

**Cause.** A guard that hung on its disk went on reporting that it was joining.

**Fix.** A report lapses after 30 s unless the guard renews it. The others then remove that learner.

**Left.** If the member falls silent between taking the place and giving up its vote, the others wait until it is started, if only on an empty machine. It may only be frozen, and give up its vote later, which would make the quorum too small. `status` says so.

**Test.** `a_guard_that_hangs_falls_silent`. `a_member_that_may_yet_give_up_its_vote_keeps_the_learners_place` shows the wait that is left.
