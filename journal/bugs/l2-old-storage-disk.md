# L2. An old storage disk erased a recording

**Seen.** A recording was saved while one host was down. All storage hosts lost power, one came back on an old disk, and two sound ones were a
minute late. In the end all were up, `check-copies` succeeded, and chunks were gone.

**Cause.** Ceph needs one member of each set of daemons that may have taken writes, and believes it. With `debug_osd = 10` the leader logs
`build_prior final: probe 1,3,4 down 0,2 blocked_by {}` and goes active. That raises the group's `last_epoch_started`, which outranks a longer log. So
the sound disks, when they return, log `rewind_divergent_log` and delete the objects.

**Fix.** `ceph/witnesses.rs` has the rule: each such set needs a member that has run ever since, or three members accounted for. `history.rs` reads the sets from the
monitors' old maps, back to an epoch at which every group was seen active. Only a daemon that answers counts as running. Daemons that must come back together
announce themselves among the monitors' keys, and the pools are paused until all are up. A daemon whose fellows die before the groups are active waits again.

**Tests.** `two_old_disks_cannot_undo_the_writes_of_a_sound_one_that_is_late`, `after_a_blackout_a_healthy_store_goes_on_without_one_host`,
`a_daemon_whose_fellow_witnesses_die_while_it_starts_goes_back_to_waiting`, `an_operator_can_give_up_a_storage_host_that_the_others_wait_for`, and the rule's own.

**Cost.** After three or more hosts were down at once, the store waits for all but one of them, or for all if it was not healthy before. Hosts are counted, and
not groups, so a large store may wait where it need not. Every start after a full stop pauses the pools, which takes a few seconds. There is a new, empty root `nowhere`.

**Ways that do not work** (reasoned, not run).
- A mark on the disk rolls back with it, and a snapshot from the same epoch looks current.
- Starting all daemons when all are present, or lifting `noup`: they join one by one, and the first three can go active alone.
- Waiting until the groups are active without the disk: after a blackout that is never.

**Later.** A machine resumed with its old memory makes no start, and witnesses may die just as a daemon joins. L51 has how the rule is now enforced.
