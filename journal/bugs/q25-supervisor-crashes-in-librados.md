# Q25. A supervisor could crash inside librados

**Seen.** Tests that stop every storage daemon ended with SIGSEGV in the thread `ceph_timer`, once supervisors asked placement groups more often.

**Cause.** A bug of librados 16.2. If a group loses its last daemon while a `rados_pg_command` to it is open, the command is left without a session, and its timeout follows
that null pointer. A few calls of the library alone show it, and show that `rados_osd_command` fails cleanly in the same place.

It also ended all three monitors at once after the loss of one storage daemon, 18 s after a pause of the pools. Likely their idle sessions then caught up on the paused
maps, in which no group has a daemon. That order of events was not reproduced.

**Fix.** The supervisor asks the monitors who leads the group, and sends the question to that daemon.

**Test.** `a_question_fails_cleanly_if_its_group_loses_its_last_daemon`.

**Cost.** One more request to the monitors for each group that is asked.

**Its test failed once by a race of its own.** A daemon answered after `TestCluster::pause` had returned, since a stop takes effect only when one of the process's threads gets a core. `pause` now waits for that.
