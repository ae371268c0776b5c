# The guard on a starved machine

## The problem

On a machine whose host took 45% of its time, 17 clusters started at once and none formed. The guards logged "no quorum formed in
time" and "the disk holds: New" again and again. In 8 of 34 clusters a storage daemon stopped with "the monitors do not know this disk",
although its `osd new` had been acknowledged. Either a monitor had given a stale read, or a write was lost.

**It was lost, and the guard had deleted it.** A new store counted only once the guard had *seen* its daemon commit a write. The daemon
votes earlier than that. If the guard's 20 s ran out in between, it stopped the daemon, reported `New`, and deleted the store.

- With two clusters on a tenth or a fifth of a core (a cgroup quota), the livelock appeared at once.
- Stopping the monitors' supervisors until `osd new` was acknowledged, and then the monitors for 27 s, gave the storage daemon's message
  on the first try. The logs show all three monitors founding a second cluster, 21 s after they had acknowledged the write.
- Etcd had the same fault, and it was not only a matter of founding. The three tests named `..._before_its_guard_noticed` hold the guard
  back while a founder, a rejoining member or a second acknowledges five writes. All kept **0 of 5**, on both programs. The last two
  need one lost disk as well, which the guard promises to survive.

The random fault test had missed it in 216 rounds, since on a quick machine the gap is about a tenth of a second.

## The options

| option | why not |
|---|---|
| Longer time limits | The gap stays, and a crash can fall into it. |
| Keep clients away until the store counts | A rejoining member votes in a cluster that is serving clients already. |
| Make the new store the only one from the start | An empty store would replace the one that may hold the other copy of a write. |
| **Every store counts from before its daemon starts, and a member reports its furthest** | Chosen. What the guard has seen no longer decides what is kept. |

That choice lets a half-made store lead, which took four more steps:

- A store that cannot have voted has no position: an etcd learner's, or that of a monitor which is still copying.
- A member that has its promotion in its log, but not the commit index that covers it, cannot campaign. Before it leads, the guard appends
  that commit index, and likewise for another member's removal ([Q205](bugs/q205-a-removed-member-is-called.md)). This is the one place where we write to etcd's log, and it is safe because the furthest log prevails whole.
- A founder's log beside two `New` members is a founding that was cut short. It is not two lost disks, and needs no operator.
- Etcd can list a member as started before it has decided the cluster's version. Going by its checks, it then refuses that member both as
  `new` and as `existing`. So a second first runs for a moment while it trusts no peer, and then restarts on the log that it wrote.

## Slowness is no evidence

- A daemon that is in a quorum is never stopped. The time limit remains against hangs that nobody has explained: 120 s, doubling.
- A silent leader counted as a stopped one, and its seconds gave up. They now go on unless every member answers.
- The logs showed a member seconding the same leader twice, on two empty stores, and so with no memory of its votes. A leader now names
  its seconds by a ticket that is good for one start, and starts over as soon as too many have used theirs and come back.
- Supervisors that waited for the monitors connected up to ten times a second. They now back off to once in two seconds.

| `cluster up`, two at once, on | before | after |
|---|---|---|
| 0.4 of a core | 239 and 256 s | 109 and 110 s |
| 0.2 of a core | not ready in 300 s; the monitors started over | not ready in 300 s; nothing started over |
| 0.1 of a core | not ready in 300 s; etcd and the monitors started over, up to five times | not ready in 300 s; one monitor started over, and kept its log |

Each was run once, on a busy machine.

## The tests

Only then was the number of starts bounded. `StartSlot` allows one start for every six cores, by locks on files, so test programs and the
page's tests share the slots. Bounding the clusters that *run* was set aside: a test that needs two could wait for itself.

Since then the launcher's 32 cluster tests have passed on a quota of one core, and the 17 of `cluster_queries`, all started at once, on two.
Those also passed on two cores that were frozen 45% of the time. The random faults ran 24 rounds for each of three seeds on both programs, and lost nothing. To imitate a host that steals time, do not freeze a
control group more often than every 250 ms: each freeze restarts a wait of that length in `ceph-osd`, which then never ends.

`nodes_of_two_editions_share_no_work_but_hand_queries_over` was flaky for another reason. It restarts a node inside the test program, on the
same ports. Other tests fork daemons all the time, and a forked child holds every listener open until it runs its program. The new node
then failed with "Address already in use", unseen. Alone, the test passed 18 times of 18. Beside a thread that forks, it failed 3 times
of 9, and once it waited for its ports, none of 18. The original failure's message was not kept, so it may have had yet another cause.

A long run of the random faults (seed 2) lost a paused etcd to SIGHUP, in the second when the shell that had started it ended. That had been
mended for supervisors that are processes, but not for those that are a test's threads. Each daemon now has a process group of its own.
