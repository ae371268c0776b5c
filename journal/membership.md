# Who needs to know the members

**Problem.** Every node watched the whole list of members in etcd, and read it again now and then. `bench/crowd` showed the square:
when 1,000 nodes started, etcd sent each 400 KB, against 21 KB among 50. They took 19 s to be ready in one run, and over two minutes
in another. [many-nodes.md](many-nodes.md) has all the figures.

**Choice.** The top byte of a node's ID is its *district*, which is one range of etcd's keys. Each series has its own order of the 256
districts, and a coordinator reads the first few, alongside the read that admission makes anyway. It reads them again every 2 s while
the query runs. Nothing is watched. Considered, and not built:

- *Only coordinators watch.* Behind a load balancer every node is one, and its first query would wait for the whole list.
- *Workers look up their neighbours in etcd.* That puts etcd on a pass's path. Addresses travel with the messages instead, and the
  simulation fails if a node is led to call one that nobody named to it.
- *Gossip.* It would spare etcd the leases, but those cost half a core for 1,000 nodes.

Three things had leant on the whole list. The reapers are now the lowest IDs, and a node asks how many are below it, the more seldom
the more there are. A user's share scales by the part of the list that was read. And an ID begins with a hash of the node's name, so
a restarted node finds its predecessor's entry, and keeps its place.

**Do districts make queries collide?** I feared so, since nodes are now chosen twenty at a time. They do not. Cold waits in the
simulation, 5,000 nodes, two seeds, as median and p99 in seconds:

| queries at once | 25 | 37 | 50 |
|---|---|---|---|
| each node ranked by its own hash, as before | | 26, 33 | 28, 42 |
| districts, surveying twice a query's cores | 18, 36 | 25, 36 | 27, 42 |
| districts, surveying four times | 18, 32 | 18, 33 | 25, 45 |

The wider survey (one constant) helps the median between half and three quarters full, and hardly the tail. It would double every warm
query's connections, and its chance of waiting for a silent node. I kept the narrow one.

## What else the crowd found

- **The keys were P-384,** the library's default. In a warm burst on 250 nodes, that curve was about two fifths of the nodes' profile.
  With P-256 their CPU for a query fell from 0.46 to 0.22 s.
- **Probes kept the store down.** A node that found the store slow sent four probes, gave up on them after 0.6 s, and sent four more, each
  on a new connection. On 1,000 nodes the cold burst was still running after 110 s. Probes now stay out until they end, and it takes 32 s.
  That is still five times what it took before nodes were so quick to doubt the store.
- **Each host's share held the whole cluster file,** which is a square too. It now lists only those that the host calls.
- **A poison epoch killed five coordinators in a row,** in one seed of an old test, as each dealt it to itself. A successor now
  spares its own node when the others have cores enough.

**Wrong guesses.** I expected lease renewals to flood etcd during an election, and planned to slow their repeats. With its leader frozen
for 4 s, etcd got 4 to 17 requests a node and dropped none of 1,000, so I left it. And I first ranked the nodes of a small cluster in
a new order, which broke three timing tests. Their limits were within the spread of other seeds (a dear epoch cost up to 1.35 over 100
seeds, against a limit of 1.30). The tests stayed as they were, and a cluster no larger than a query keeps its old order.
