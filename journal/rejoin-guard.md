# The rejoin guard

## The problem

Raft and Paxos assume that a disk remembers. With member C down, let A and B acknowledge 100 writes. A dies, B returns on an
older copy of its disk, and C returns. B and C are a majority that has never heard of the writes.

`without_the_guard_an_old_disk_loses_acknowledged_writes` does that to etcd 3.4.23 and to Ceph 16.2.15's monitors. Both form a
quorum, accept a new write, and have **0 of the 100**. With the guard, B and C wait; once A is back, all 100 are there.

A marker on the disk is rolled back with it, so every start has to be treated as suspect.

## While the others have a quorum

This half is plain. If the others can commit without a member, they hold everything, and it starts empty.

- An etcd member is added as a learner, has its old vote removed ([L26](bugs/l26-five-members-three-votes.md)), and is promoted once it answers. Its client address never changes. Its peer port
  takes turns among four, since this version accepts messages meant for an earlier incarnation.
- A monitor needs no change of membership: on an empty store it copies a peer's before it calls an election. The proof of a quorum is a
  write, since a monitor that was frozen may report one that is gone.

`cluster start` took 0.5 s for an etcd member and 1.5 s for a monitor, with next to no data (one run each, on a busy machine).

## Without a quorum

All members must compare logs, and the furthest must prevail. Only the last option below was built. The others were set aside by reasoning, from
what I know of the two programs, and not by trial.

| option | why not |
|---|---|
| All start on their own disks; all but the furthest get a long election timeout | An old disk may belong to a member ID that has since been removed, and an empty one has no ID. Monitors have no such timeout. |
| The furthest starts alone (`--force-new-cluster`, `--inject-monmap`) and the others join it | etcd then drops entries beyond its *stored* commit index, which may have been acknowledged. For a while it also acknowledges writes on one disk. |
| All but the furthest start empty | Two empty members are a majority, and could elect each other if the leader died halfway. |
| **The furthest starts on its disk, and just enough others start empty to make a majority with it** | Chosen. Every quorum includes the furthest log, no file is edited, and it is the same for both programs. Founding a cluster is the case in which all logs are empty. |

A member that never stopped must take part too, since it may be behind. Guards compare through a small port of their own, over
mutual TLS. They elect nothing: the furthest log is a function of the reports, and a leader publishes its claim and then checks that
no report has changed.

The cost is availability. After losing a quorum, the cluster waits for every member. No rule can do better without trusting a disk:
the missing member and one bad disk may be exactly the two that acknowledged the last write. So going on is left to an
operator (`accept-loss`), whose decision raises a generation number, lest the abandoned member return with a longer log and win.
The number alone did not stop a member that only woke: see [L5](bugs/l5-given-up-member-wakes.md).

Storage daemons need no guard, since Ceph compares their logs before they serve. A wiped one comes back under a *new* number. Reusing the
old would mean declaring it lost, and three hosts that booted with their disks unmounted would then destroy data for good.

## What went wrong

- **The guard itself deleted acknowledged writes on a slow machine:** see [starved-guard.md](starved-guard.md).
- **A promoted member woke as a learner,** and the cluster never came back. The promotion was in its log, but etcd writes a commit
  index only with the next entry. It had the only good disk, and a learner cannot campaign. A member now writes once before its new store counts.
- **I expected seconds to join a new cluster as `existing`.** etcd refuses that until a first leader has decided the cluster's version.
- **A cluster that was under a second old could not be led again.** Its version was decided just after the members' last write, so that
  commit had not reached the disk, and etcd refused a second both as `new` and as `existing`. A member now waits for the version before it writes.
- **A full disk looked like a damaged one for ever.** The machine's disk filled up during a long run, Ceph's tool could not open two
  monitors' stores, and the guards asked for an operator. They now read a lost store again every five seconds.
- **A paused etcd died of SIGHUP** in one long run, at the moment when the shell that had started the test ended. Two `sleep` processes showed the
  same. Supervisors now start a session of their own.
- **librados ignored its own timeout.** In round 27 of seed 2, the test's writer hung for minutes in `rados_mon_command` while the monitors had a healthy
  quorum. Supervisors make the same call, so one could have hung too. Every call now has a deadline of ours.
- Found by reading, not by a failure: a monitor reports its election before it has caught up, so it too must commit a write first; and a disk that is
  swapped while its guard waits would have led with the old disk's position, so the leader reads it again.

## Evidence

`crates/app/launcher/tests/cluster/rejoin.rs` runs each scenario on both programs. Its last one writes without pause while it kills one,
two or all members, spoils one disk (recent copy, oldest copy, empty, damaged), and in half of the rounds kills again during the recovery.
`CONTRAIL_SEED` and `CONTRAIL_ROUNDS` make it longer.

After the fixes above, seeds 1 to 3 ran 36 rounds each on both programs: 216 rounds, 7,298 writes acknowledged by etcd and 1,706 by the
monitors, none lost, and no round needed an operator. The faults of a seed repeat, but their timing does not.

Killing a process loses no unsynced write, so these runs say nothing about `fsync`. Five members of etcd have two tests of their own, in `five_members.rs`.
