# Starting a cluster

Many tests start a cluster, and operators must run the same thing on machines with nothing installed. All times here come from
one 32-core machine that was busy with other work (load 30 to 130), one run each.

## One path for one machine and for many

A local cluster is a cluster file whose hosts are loopback addresses, so every test exercises what production runs. Each cluster draws a
block of `127.x.y.*`. Picking free ports was the other option, but a killed process's port is then free for another cluster to take.

Each process has its own supervisor, rather than one agent for the cluster, because a guard has to sit on its member's side of a partition. A daemon
dies with its supervisor, and a lock tells whether a supervisor lives, so no stale file can pass for a process.

| | time |
|---|---|
| etcd alone, from nothing | 0.6 s |
| etcd and Ceph, from nothing | 8.0 s |
| with 3 nodes, confined to 2 cores | 8.1 s |
| the bundle on 8 hosts (namespaces; empty root folders; not root; by name) | 7 s |
| the same after killing everything at once and wiping two hosts | 20 s |

An idle cluster takes about 0.7 GB of memory in daemons and 0.4 GB in supervisors, and 0.5 GB of disk.

## No Python

Ceph's `ceph` tool and its manager need Python, which the bundle would have to carry. Supervisors call librados instead, and the bundle is about 200 MB. The loss
is Ceph's summary of health. I guessed that the monitors' `min_last_epoch_clean` would say when all copies are in place, but without a manager it
stayed 0. So `check-copies` asks each placement group.

## How soon a failure is noticed

Six clients read and wrote small objects through one gateway, and one wrote to etcd. The table gives their longest wait.

| fault | killed | frozen |
|---|---|---|
| a storage daemon (two runs) | 0.4 s, 0.3 s | 6.6 s, 6.6 s |
| the leading monitor | 1.3 s | 0.1 s |
| etcd's leader | 1.7 s | 1.4 s |
| the return of any of them | 0.3 s or less | 0.5 s or less |

The grace for a silent storage daemon was 5 s. Shorter ones were not tried; at this one, no client waited more than 0.5 s outside a fault, at a load
of 75 to 100. etcd kept its default timeouts. Both were [shortened later](half-dead-nodes.md).
