# Not waiting for a node that is only half alive

**Problem.** A warm query takes 0.05 s, and a silent or half-dead node cost its user up to 21 s (`bench/stalls`, in
[fault-campaigns.md](fault-campaigns.md)). The seconds were timeouts in a row. A client gave a paused node 1.6 s of pings. The
next node waited over 2 s for the lease, and then 0.3 s for the same node's answer to its survey. A node that was cut off from
etcd answered pings, so its clients waited out a 5 s deadline, sometimes twice. A deaf one kept its lease, and ran the query alone.

## Options

Only the last three were built. The first two were set aside by reasoning.

1. *Shorter timeouts.* A lease cannot be much shorter than an election, and none of them sees a node that answers but cannot work.
2. *Send each submission to two nodes.* Both would reserve cores, which makes a busy cluster busier just when replies are slow.
3. *The client races health checks* whenever its node has been silent for 0.1 s, and gives that node a head start of 0.2 s. Distance
   slows all entrants alike, so there is no timeout to tune, and the request itself is not repeated until the node has lost.
4. *A reader's node takes the query* after three missed heartbeats, 0.35 s. The lease never protected anything: the write is fenced,
   and both coordinators make the same text. The patience doubles with each attempt, so two nodes cannot take it in turns for ever.
   The taker first has a peer call it back, or the node that is cut off would take queries from healthy ones.
5. *A node diagnoses itself,* and gives way. It watches etcd, the store, its peers' calls and the lateness of its own timers. Refusing
   work would stop the whole cluster whenever the store or etcd is the one at fault. So it only answers `/readyz` half a second late,
   marks its heartbeats, and lets a query go during its first three attempts.

We also halved etcd's election timeout, and cut a worker's patience from 1 s to 0.6 s and Ceph's from 5 s to 2 s.

**False alarms.** In four minutes at 1,000 queries a minute on 128 real cores, with no faults, one node missed etcd for 0.4 s. No query
changed hands, and no storage daemon was marked down. In two campaigns on a machine at a load of about 150, all seven reports of a failed
daemon fell within faults to storage.

## What the first version missed

- A worker without etcd cannot find a new recording's folder, and held a cold query for 5.8 s. It now reports itself unfit: 0.6 s.
- A slow worker was still dealt its share of each new query, 2.5 s. Plans now leave out a minority that is unfit: 0.8 s.
- A client with no patience took a better node for a failure. A test of uploads found that.
- Clients that do not race, like the checker's, kept returning to a node without etcd: one saw the end of a 10 ms query after 9.4 s. Once
  etcd has been silent for 1.25 s, the node now says `unavailable` in 0.26 s. I did not shorten the calls' own deadline, since a
  slow etcd would then never be heard again.

## Not done

- A slow node keeps the summaries that it has, so warm queries take 0.18 s while it is slow. Replaying them elsewhere would make a false alarm dear.
- A read whose storage daemon is silent waits for Ceph, 3.5 to 4 s. This version's gateway cannot read from a replica, and a second
  object under another name would double the store.
