# Z8. After one placement group had lost its four hosts, no upload was acknowledged again

**Found by** the tester of the store.

**How it showed.** All hosts were `ready`, and neither `accept-loss` nor `osd lost` helped.

**Cause.** Every acknowledgement needs every group, and nothing made a lost one anew.

**Fix.** The alarm names such groups. `accept-loss` on a storage host that serves makes them anew (`losses.rs`), if no host is merely away and the store has stood still for 15 s.

**The bucket's own records and index.** At first it refused such a group, since an empty index would make every recording look lost. Now (`bucket.rs`):

- The leading monitor's supervisor copies the two pools of records to the monitors' keys every ten minutes, and `accept-loss` puts a lost one back.
- It locks the nodes' S3 user out before the index's group is made anew, and lets it in only once every object of the data pool has been entered again. A run that is cut short is finished by the next.

Ceph 16 has no command that enters an object in the index. `radosgw-admin object rewrite` would, but takes a process for each object, and rewrites its only bytes. Setting a tag does it in one request.

**Cost.** Monitor hosts need Ceph's `rados`. After such a cure each object has a tag, and a new time of its last write.

**Test.** `an_operator_can_give_up_the_groups_that_only_destroyed_disks_held` and `the_objects_outlast_the_buckets_own_records_and_its_index`.
