# Z8. After one placement group had lost its four hosts, no upload was acknowledged again

**Found by** the tester of the store.

**How it showed.** All hosts were `ready`, and neither `accept-loss` nor `osd lost` helped.

**Cause.** Every acknowledgement needs every group, and nothing made a lost one anew.

**Fix.** The alarm names such groups. `accept-loss` on a storage host that serves makes them anew (`losses.rs`), if no host is merely away and the store has stood still for 15 s.

**Left.** It refuses a group that held the bucket's own records or index. An empty index would make every recording look lost.

**Test.** `an_operator_can_give_up_the_groups_that_only_destroyed_disks_held`.
