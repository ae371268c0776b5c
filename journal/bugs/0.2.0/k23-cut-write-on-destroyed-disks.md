# K23. A cut write whose only disks are destroyed holds the store up (mended for the index, open for objects' bytes)

**Found by** our own tests, as [S642](../s642-a-cut-write-on-destroyed-disks.md).

**How it showed.** An object of the index stayed unfound, and no gateway started.

**Cause.** The old daemons stay in the map as down, and may have the write.

**Fix, for the index and the gateways' bookkeeping.** Up to two possible holders may be missing from [the proof of a cut write](h4-cut-write-of-a-new-object.md), if their hosts run on new stores. An acknowledged write went to three disks,
so a third would have it, unless three are bad. The admission of returning disks rests on the same bound, and counts an empty disk in the same way. The supervisor declares those daemons lost, which Ceph demands, and only once every group serves.

**Not mended for objects' bytes, and it cannot be without a risk to them.** Take two histories. In one, a write is cut before it reaches the third disk, and the other two are destroyed. In the other it is acknowledged,
the third disk goes back to just before it, and the other two are merely not mounted. Every running disk and every map is the same in both. Only an operator knows which it is, and in the second a revert deletes bytes that would have returned.
The store says that no running disk has them, and the manual's cure brings uploads back.

**Test.** `a_write_that_reached_only_two_disks_which_return_empty_holds_nothing_up` was expected to fail, and is now a plain test with no operator in it. `only_two_replaced_disks_are_done_without_and_only_for_the_bookkeeping` has the rule.
`new_objects_that_reached_only_disks_which_return_empty_hold_nothing_up` expects the outage that is left, and then carries out the cure.
