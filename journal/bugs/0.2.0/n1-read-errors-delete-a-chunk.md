# N1. After passing read errors, a supervisor deleted an acknowledged chunk

**Found by** a reviewer of what we assume of Ceph, and shown by the tester of read errors.

**How it showed.** For a minute all four disks returned a wrong byte for one chunk, and a daemon restarted. The log said `took back writes`, and the chunk was gone for good.

**Cause.** `cut_writes.rs` took every unfound object for a write that nobody had acknowledged. Ceph also calls an object unfound whose running copies have all failed a read, and its `revert` then deletes it.

**Fix.** The revert needs [a proof](../../destructive-commands.md). It never deletes, and never touches the pool of the objects' bytes. Without the proof, `troubles.rs` has the group's daemons meet anew (`pg repeer`),
which makes Ceph read the failed copies again, and raises an alarm in `cluster status` and the metrics. An operator can now send the revert by `contrail cluster ceph`.

We first took the revert out altogether. But the bucket's index is written after each reply, so a blackout often cuts such a write, and two old disks would then have stopped the store.

**Cost.** A cut write of an object's *bytes*, whose only disks return old, now waits for an operator. All groups are asked every 10 s, or every 50 ms each in a large store. Ceph itself forgets the copy of each daemon that fails a read while it *leads* the group. If that befalls all four in turn, the object stays unfound, though no byte is deleted (reasoned).

**Test.** `an_object_that_no_disk_can_read_for_a_while_is_kept`, `no_write_is_taken_back_that_a_disk_may_only_have_failed_to_read`, and the strike `read-errors`.
