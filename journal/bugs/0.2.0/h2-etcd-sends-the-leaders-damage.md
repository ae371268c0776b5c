# H2. etcd itself sent its leader's damaged database to a member that had fallen behind

**Found by** the tester of the fix for [Z2](z2-restart-spreads-etcd-damage.md).

**How it showed.** A sector went bad on the leader. A follower was paused for 15,000 writes, and the third member was then restarted. No member had a sound copy.

**Cause.** The leader was examined only before a rejoin. Raft's snapshot for a member that is 5,000 entries behind passes no guard.

**Fix.** While any member is silent or 1,000 entries behind, the leader keeps examining itself, and gives the lead to a sounder member (`sound_leader.rs`). A member that has copied damage all the same raises the alarm.

**Left.** Damage that comes between the last examination and the snapshot is still sent. That is a second, or ten times as long as an examination takes. Since [I11](i11-a-damaged-follower-takes-the-lead.md), the sound value is then written back.

**Cost.** While a member is away, the leader spends up to a tenth of its time on copying and reading its database.

**Test.** `a_damaged_leader_gives_way_before_a_member_is_so_far_behind_that_it_would_be_copied`.
