# What the launcher can destroy, and on what proof

Twice a supervisor destroyed data that Ceph or etcd would have kept ([N1](bugs/0.2.0/n1-read-errors-delete-a-chunk.md), [Z2](bugs/0.2.0/z2-restart-spreads-etcd-damage.md)).
So we listed every step that reverts, purges, deletes or overwrites. The rule: it needs proof that nothing acknowledged is in what goes, and that what takes its place is sound. Without proof the supervisor waits, and says for what.

## By itself, in the store

| step | proof | test |
|---|---|---|
| `mark_unfound_lost revert` (`cut_writes.rs`) | Every possible holder runs, and a search of its disk has not found the write. Ceph goes back to the newest version on any of them, and deletes only an object that none has. For the index and the gateways' bookkeeping the daemons' words will do, if an earlier version exists. It rests on at most two disks being old. | `last_copies.rs`, those in `cut_writes.rs`, `a_write_that_reached_only_two_disks_which_return_old_holds_nothing_up` |
| `osd lost`, before such a revert in the index or the bookkeeping (`cut_writes.rs`) | At most two possible holders are missing, their hosts run on new stores, and every group serves. It rests on no third disk being bad. | `only_two_replaced_disks_are_done_without_and_only_for_the_bookkeeping`, `objects_are_kept_whose_last_holder_is_away_and_was_declared_lost` |
| Taking an object off a stopped daemon's list of those that it lacks (`stopped_store.rs`) | The disk has the very version that is needed, and all its bytes pass their checksums. | `objects_come_back_from_a_last_holder_that_could_not_read_them_for_a_while` |
| `osd purge-actual`, and deleting `store.draft` (`stores.rs`) | The daemon is a trial's own, by its UUID, and never had a place. A draft is renamed before it gets one. | `an_option_under_which_no_storage_daemon_starts_replaces_no_disk` |
| Renaming a store to `damaged-before-N` | An empty store works where it does not, and two running hosts have every object. No file is deleted. | `stores_that_will_not_open_are_kept_while_no_running_daemon_has_their_objects` |
| `osd crush remove` of a host's earlier daemon (`storage.rs`) | The host has another store. The daemon stays in the map, so Ceph still waits for it, and takes its objects back. | `objects_come_back_from_stores_that_were_set_aside` |
| A scrub that repairs (`scrubbing.rs`) | Ceph overwrites a copy only from one that passes its checksums. | `a_bad_sector_on_one_disk_after_another_loses_nothing` |
| Marking out sooner, splitting groups, `osd crush reweight`, `osd setcrushmap` | Ceph deletes a moved copy only once its group is clean elsewhere. The map is replaced only if it has not changed. | `the_objects_of_two_lost_storage_hosts_are_copied_at_once_and_the_hosts_are_taken_back`, `unequal.rs` |
| `osd down`, to sideline (`referee.rs`) | Three other hosts have every object, and no daemon relies on this one as a witness. | `no_storage_daemon_is_sidelined_when_all_are_slow_or_its_copy_is_the_third` |
| Opening a gate, after which Ceph may discard writes that its witness lacks (`plan.rs`) | The rule of `witnesses.rs`. [A memory that goes back](bugs/0.2.0/k1-memory-goes-back-unnoticed.md) defeats it. | `store.rs`, `store/joining.rs` |
| `osd pg-temp`, `pg repeer`, `osd primary-affinity`, `osd pause` | They change only who serves a group, and when. A group with too few daemons takes no write. | the same, and `last_copies.rs` |
| `radosgw-admin user rm` (`pools.rs`) | No gateway has a key yet, and Ceph refuses if the user has a bucket. | `preparing.rs` |

## By itself, in etcd and the monitors

| step | proof | test |
|---|---|---|
| Deleting a member's earlier store (`Disk::establish`) | Its copy has committed a write in a quorum, and for etcd has no more damage. | `rejoin.rs`, `bad_sectors.rs`. None forces a worse copy. |
| Deleting the stores of failed attempts (`Disk::create_empty`) | They are neither established nor the furthest, and are this cluster's. | `a_member_deletes_only_the_stores_that_it_made` |
| Passing over a further log (`choose_leader`) | A majority is sounder, and reaches all that any log knows to be committed. | `who_moves_and_how` |
| Removing a member or a learner (`rejoining.rs`) | The others have a quorum, and only the holder of the learner's place gives up a vote. | `five_members.rs`, the two in `rejoining.rs` |
| Cutting off the torn end of a log (`commit_membership`) | It is the leader's, and the end fails its checksum. | the two in `log.rs` |
| Overwriting a flipped key (`damage.rs`) | Just one key fits the checksum or the history. | `flipped_keys.rs` |

## Only at an operator's word

| step | what is still checked | test |
|---|---|---|
| `accept-loss` for members, or for storage hosts that are waited for | It covers only those missing now. Members need a majority. | `only_an_operator_gives_up_a_member`, `an_operator_can_give_up_a_storage_host_that_the_others_wait_for` |
| `accept-loss`, sending `osd force-create-pg` (`losses.rs`) | No daemon has known the group for 15 s, and no host is merely away. If it held the bucket's own records, the monitors have a copy. | `an_operator_can_give_up_the_groups_that_only_destroyed_disks_held` |
| `accept-loss`, sending `rados import`, and a tag to every object (`bucket.rs`) | It overwrites only a pool of records whose group was given up. A tag changes no byte. | `the_objects_outlast_the_buckets_own_records_and_its_index` |
| `cluster ceph mark_unfound_lost` | Every running holder's disk has been searched in vain, and Ceph will keep the latest version on any, unless the operator insists. | `objects_come_back_from_a_last_holder_that_could_not_read_them_for_a_while` |
| `cluster ceph`, otherwise | Nothing. No supervisor acts on an operator's `osd lost`. | `objects_are_kept_whose_last_holder_is_away_and_was_declared_lost` |
