# Who manages the machines: Kubernetes, Ray or Slurm

## The problem

A company needs 800 cores a few times a day, and will neither keep them idle nor start them by hand. Something has to start and stop
nodes. It might also have replaced our scheduler.

## The comparison

All three ran Contrail on four cores of one busy machine, in network namespaces, so no figure includes booting a machine or pulling an
image. Most are from one to four runs.

| as the manager of nodes | Kubernetes 1.20 | Ray 2.61 | Slurm 22.05 |
|---|---|---|---|
| from demand to listed nodes | 7 in 1.6 to 2.1 s | 3 in 0.9 s | 3 in 0.1 to 2.8 s |
| the same, through its machine autoscaler | not tried | 8 to 12 s | 25 to 27 s |
| from "stop" to off the list | under 1 s | 0.15 s, but once over 10 s | under 0.1 s |
| its head is killed | nodes go on | **all its nodes are gone after 62 s** | nodes go on |

| as the scheduler of epochs | Ray | ours at the time |
|---|---|---|
| a hop of 1 KB between machines | 2.4 ms | about 0.4 ms |
| a worker is killed | 0.6 to 0.9 s, and its state is lost | reassigned in about 0.5 s |
| a machine is paused | **61 s**, or 2.2 s with health checks every 100 ms | a few seconds |
| a worker process is paused | **not noticed in 75 s** | a few seconds |
| the head is killed | the driver exits after 60 s | another node takes over |

We expected Ray's hop time to be the objection, and it is not: only about 100 hops of a query cross machines. The objections are the
pauses, the single head, and that we would still have to write the recovery of lost state. Ray with a head backed by Redis was not tried.

So **Kubernetes manages the machines, and our scheduler the epochs.** Slurm gets a recipe, for those who have it.

## Nodes without names

A pool's nodes shared a wildcard certificate, so each needed a name in DNS. That forced a StatefulSet, and a lookup before every first call.

| option | why not |
|---|---|
| Kubernetes' names for pods' addresses | They depend on an optional setting of its DNS, and Slurm has none. |
| Dial the address, and check the certificate against the pool's name | The smallest change. But Prometheus and clients, which dial nodes too, would each need the same trick. |
| Give the pods the cluster's authority | Any worker could then pass for etcd or the store. |
| **An authority for the pool, limited to its network by name constraints** | Chosen. Each node issues itself an ordinary certificate for its address, and nothing that dials it changes. |

## The chart

The pod autoscaler divides `contrail_cores_wanted` by a pod's cores, and grows the pool in one step, since a query lasts about a minute.

An earlier trial of the manifests found three faults. Workers were placed beside etcd and the monitors, and Helm needed `protocol: TCP`.
Worst, a full disk evicted a storage daemon ahead of the worker beside it, and the daemon could not come back. A high priority alone does not
mend that: the kubelet goes on evicting for as long as the disk is full, and spares only critical pods. So the store's pods are critical.

`make test` used to run the manifests' commands under a small imitation of a kubelet, which could see none of those faults. It is gone.
`make test-kubernetes` runs the real one, fills its disk, and waits until the kubelet has nothing left to evict. With the priority class taken
out, the storage pod was evicted and stayed `Pending`, as before.

In that test the pool grew from 2 to 6 workers within 2 s of the demand, with the autoscaler looking every 2 s and the image on every machine.

## A cold query on a pool that grows

`make test-kubernetes` times one cold narrow query on three runs of 1e10 instructions, with one core for each worker. For the second, the autoscaler is given the workers' own `contrail_cores_wanted`.
These are three runs of a development build, at a load of 60 to 130 on 32 cores, and of up to 220 for the last.

| workers | seconds | core-seconds, in the first two |
|---|---|---|
| 2 | 18.9, 18.8, 18.6 | 37, 36 |
| 2, growing to 6 | 8.1, 8.9, 12.5 | 37, 35 |
| 6 | 6.8, 6.9, 10.9 | 33, 37 |

The new workers were listed 1.4 to 3.8 s after the query, which took over epochs for them at once. So growing costs about what the pods take to start. A real pool adds Prometheus's interval, and the time to boot machines.

## Backing up etcd

A snapshot of etcd's files would have to be restored behind the rejoin guard's back, and is of no use on an etcd that others use too. So
a backup is a list of our keys at one revision. It leaves the catalog out, which is rebuilt from the store and so includes later uploads. It
also leaves out the calendar of revisions by which queries expire: in a new etcd, with low revisions, every query would look old at once.
