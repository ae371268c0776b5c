# Q205. An etcd member was called to vote although the leader's log removed it

**Seen.** A member that rejoins has its old vote removed. After a blackout just then, the leader called that member as its second, whose daemon elected it, learned of its own removal, and ended. That healed in 6 s.
But if the power failed again meanwhile and the leader's disk was lost, etcd stayed down, and asked for an operator between attempts. No write was lost.

**Cause.** Etcd writes a commit index only with the next entry, so the leader woke with the removal in its log and the member still among its voters. The member's copy of that log
then outranked the third member's. Each daemon that led on it found itself removed, and ended.

**Fix.** Before it leads, the guard notes the removal as committed, as it already did for its own promotion (`commit_membership` in `etcd/log.rs`). The member is then no voter, and rejoins later.

**Test.** `a_member_that_the_leaders_log_removes_is_not_called_as_a_second`.

**Cost.** None. A copy that an earlier version made in those seconds is not mended.

**A way that was not taken** (reasoned). A log that removes its own member could count as none. But that sets aside a log, which is wrong if somebody removes a member that runs.
