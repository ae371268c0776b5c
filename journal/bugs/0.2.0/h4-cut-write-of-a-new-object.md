# H4. A cut write of a new object, and one old disk, stopped uploads until an operator acted

**Found by** the tester of the fix for [N1](n1-read-errors-delete-a-chunk.md), whose cost it was.

**How it showed.** The storage hosts lost power during uploads, one a moment after the rest. The others learnt of its last writes, and before they had fetched them it returned on an old disk. The objects stayed unfound. Nothing acknowledged was lost.

**Cause.** The supervisors no longer deleted an unfound object, and every chunk is a new object.

**Not chosen.** The tester proposed to trust each daemon's word that it lacks the write. But a daemon also says so of a copy that it has failed to read, as [I13](i13-a-daemon-denies-a-sound-copy.md) then showed.

**Fix.** I13's search of the disks gives the proof. A write is taken back if every daemon that may have got it runs, none of their disks has that version, and Ceph will go back to the newest version that any has.
Each object is looked up by its name, since a listing can end silently at a read error. A finding lapses when the group has been whole since, or a holder was away when it was made.

The quicker proof by the daemons' words had the same hole for the bucket's own records, which are objects' bytes too. It now holds only for the index and the gateways' bookkeeping.

**Cost.** Uploads wait for the search, about a minute. With over 256 unfound objects in one group, nothing is taken back.

**Test.** `new_objects_that_reached_only_disks_which_return_old_hold_nothing_up`, and the rule's `no_write_is_taken_back_while_any_disk_may_hold_more_than_ceph_would_keep`.
`the_cut_write_of_a_new_object_is_taken_back` was expected to fail. It asked the daemons' words for a proof that they cannot give, and now asks the disks.
