# H4. A cut write of a new object, and one old disk, stop uploads until an operator acts (open)

**Found by** the tester of the fix for [N1](n1-read-errors-delete-a-chunk.md), whose cost it is.

**How it showed.** The storage hosts lost power during uploads, one a moment after the rest. The others learnt of its last writes, and before they had fetched them it returned on an old disk. The objects stayed unfound. Nothing acknowledged was lost.

**Cause.** The supervisors no longer delete an unfound object, and every chunk is a new object.

**Not mended.** The tester proposed to trust the rest of the proof: every daemon runs, and says itself that it lacks the write. But a daemon also says so, for good, of a copy that it has failed to read while it led the group.
So read errors during a rolling restart would give the same answers for an acknowledged chunk, whose bytes are on all four disks (from Ceph's code, as we know it; not tried). That would be N1 again, which is worse than this outage.

What could tell the two apart is a look at the disks themselves, or a durable note of each group's last acknowledged write. Neither is built.

**Test.** `the_cut_write_of_a_new_object_is_taken_back`, which is expected to fail. It shows only the rule.
