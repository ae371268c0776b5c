# I13. After a passing read error, the last holder denied a sound copy

**Found by** the tester of the fix for [N1](n1-read-errors-delete-a-chunk.md).

**How it showed.** Two of three holders were destroyed, and the third returned a wrong byte for 15 s. The chunks stayed unfound for good, and the guide's only further step would have deleted them.

**Cause.** A daemon that fails to read an object while it leads the group puts it on its list of missing objects (`force_object_missing` in Ceph's source). That list is on disk, and nothing ever compares it with the objects.

**Fix.** The leading monitor's supervisor has the disks themselves searched (`searches.rs`). One at a time, each possible holder stops its daemon and looks the object up with `ceph-objectstore-tool`.
If the needed version is there and passes its checksums, its entry is taken off that list. A copy that cannot be read yet is tried again, after 10 s at first and 5 minutes at most.
The alarm names the hosts that may yet give an object back, and `mark_unfound_lost` is refused while there is one, unless the operator insists.

That refusal first took an empty list for "nothing to lose". But a group lists nothing while its daemons meet, so the command went through, and was harmless only because they had not yet finished. The test below caught that in the full suite. The group must now say that it is stuck.

We looked for a way without a stop, and found none: no command of a running daemon edits the list, and no option keeps an object off it.

**Cost.** Storage hosts need `ceph-objectstore-tool`, which adds 18 MB to the bundle. While objects are unfound, each of their hosts is out of service for some seconds. A look-up takes about 0.3 s on a small store.
The search waits until every group serves, and stores that were set aside are not searched.

**Test.** `objects_come_back_from_a_last_holder_that_could_not_read_them_for_a_while`.
