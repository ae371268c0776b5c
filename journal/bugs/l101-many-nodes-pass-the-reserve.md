# L101. More than eight nodes could fill the room for deletions

**Read, not run on a cluster.** A node goes by reports that are up to three seconds old, and in that time could write an eighth of the room that was left. So more than eight
could take a small store to Ceph's own limit, where deletions fail until that limit has been raised.

**Fix.** A node counts the members in etcd, and writes at most its equal part.

**Test.** `a_node_among_many_writes_only_its_part_of_the_room_before_the_reports_show_it`.

**Cost.** One count every 10 s for each node. Among N nodes, one that writes alone gets an Nth of the room in three seconds, which only a small store notices.

**Not covered.** One object in three seconds is always allowed, or a large one could never be written. A count is up to 10 s old.
