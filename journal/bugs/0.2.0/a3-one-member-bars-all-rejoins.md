# A3. A member of etcd that failed while it rejoined kept all others out (open for two such members)

**Found by** the tester of the promises.

**How it showed.** It held etcd's only place for a learner for good, if its disk hung, or if it died just after it had taken that place.

**Cause.** A guard that hung on its disk went on reporting that it was joining.

**Fix.** A report lapses after 30 s unless the guard renews it. The others then remove that learner.

**Its first moment.** A member that falls silent between taking the place and giving up its vote may only be frozen, and give it up later, which would make the quorum too small. So the others waited for it.
Now the next member removes that vote for it, by its ID, while the learner still holds the place. A late removal then finds nothing.

**Left.** With five members, if a second one has lost its vote in a rejoin that was cut short too, the silent one must first give that back. To do so for it could add the vote twice. The second then waits, and `status` says so.

**Test.** `a_guard_that_hangs_falls_silent`. `a_member_that_may_yet_give_up_its_vote_keeps_the_learners_place` demanded the wait, and is replaced by
`a_member_that_may_yet_give_up_its_vote_loses_it_before_the_learners_place`. `a_member_whose_rejoin_was_cut_short_gets_back_in_beside_another_such` is expected to fail.
