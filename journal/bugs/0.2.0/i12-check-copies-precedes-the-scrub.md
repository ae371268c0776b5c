# I12. `check-copies` passed before a returned disk had been read

**Found by** the tester of the fix for [Z4](z4-bad-sectors-are-never-refilled.md).

**How it showed.** Four disks in turn returned with a bad sector in one chunk. `check-copies` succeeded within 4 s of each restart, so the operator went on, and the recording was lost.

**Cause.** Only the host's own supervisor knew that a scrub was due. The command took "no damage is known" for "no damage".

**Fix.** Before a daemon starts on a used store, its supervisor notes among the monitors' keys that its copies are unread. It removes the note when every group has been scrubbed. `check-copies` fails while a serving daemon has one, and names its host.

Ceph's source showed a second hole. A scrub is made due by putting the group's stamp back to a week before *now*, and any later stamp was taken for a scrub. So of two hosts that had restarted together, one could take the other's request for the scrub itself.
A scrub now counts only if it is later than the group's last peering, by the same clock.

**Cost.** A rolling restart waits for each host's copies to be read.

**Test.** `nobody_vouches_for_a_returned_disk_before_it_has_been_read` and `a_stamp_that_another_host_has_put_back_is_no_scrub`.
