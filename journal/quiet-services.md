# Three hundred quiet services

## The problem

120 idle services made 11 requests a second to etcd each, and no cluster had carried more. With 300, `contrail-bench fleet` counted 3,534 a second, and the nodes took 1.66 cores.
By reading, an idle service cost this much:

| what | requests a second | now |
|---|--:|---|
| its follower read the stream's keys and the claim every 250 ms | 8, fewer on a crowded node | It reads when a watch tells of a change, and every 20 s. |
| its follower renewed a lease of its own | 2 | A node has one lease for all. |
| a heartbeat every 2 s read the folder three times, and wrote it twice | 3 | A node's heartbeats of 200 ms share one read and one write. |
| each heartbeat was an audit entry of its own, and waited for a round of the ledger | | A token's heartbeats share an entry, and start no round. |

Those shares were not measured one by one. These are single runs with 300 idle services and four nodes, on a machine with a load of 100 to 300. So trust the requests more than the cores.

| | etcd's requests a second | cores: nodes | etcd | the store |
|---|--:|--:|--:|--:|
| `dbde7812` | 3,534 | 1.66 | 3.0 | 3.8 |
| all four changes, with heartbeats in rounds of 100 ms and a look every 15 s, in a debug build | 295 | 1.27 | 0.99 | 0.25 |
| rounds of 200 ms, and a look every 20 s | 239 | 0.50 | 0.70 | 0.19 |

A cluster with no service makes about 105 of those requests. The first row was metered 40 s after the last service began, and the third 45 s.

## Choices

**The watch is only a hint.** A follower that hears of a change reads etcd as it always did, and all its writes are fenced as before. A watch that stalls therefore costs time and nothing else.
One poll for each node would have needed no watch, but etcd would have gone through the keys of all streams for each node, four times a second.

**One lease has a price.** With a lease for each stream, a write whose outcome nobody learned healed itself. Now such a key could outlive its follower for as long as the node follows anything.
So a node asks every three seconds which keys its lease has, and removes those without a follower. A query that frees a stream from a silent node now removes that key, where it used to end the lease.

**Idleness stays in the folder.** A small key of its own would make each write fifteen times smaller. But every reader of a folder, its removal and the rebuild would have had to know of it.

**A lost node's runs were adopted one at a time,** four a second by each node, after a hesitation that nears four seconds once a node has many followers for each core. By arithmetic, 75 runs would have taken 12 s.
A node now takes its share at each look. Where runs outnumber cores, it hesitates only for the followers that it has beyond an even share.

## A search up to the present

Such a search waits until every live run has saved the moment at which it was asked. In a first trial with twelve services that took 7.5 s, though a recorder sends every three.
A save was known to be whole only up to its last event. If another event came before the next report of idleness, the search needed a second save. A recorder now notes when it last saw a save to have all events, and reports that time.

What remains is a second for the recorder's own save, three for its pause, and the sending. **So this kind of search cannot take under three seconds while services serve.** The cluster cannot call a recorder,
and a shorter pause would cost the store more for every service, all day. A search that ends a few seconds ago does not wait.

## Small saves do not share their objects

This was planned, and is not built. By reading, a fresh length of one request costs the store about fifteen writes: four chunks, two notes and a manifest, and later the deletion of each. Its link costs about as many.
The only one that went was the notice that a folder has tails, which was written again each time.

Packing the chunks and the notes into one object would save ten of those thirty. But reading, checking, mending and expiring all find a chunk by its own name in the store, and a fresh length can become a lasting one.
That is a change of the stored format on the path of irreplaceable data, for a third of the cost. It should be done together with the link's small objects.

## The fleet under load

**The real length of 20 minutes was not run.** This is one run of `b9de6e02` for 100 s, with three faults, on 32 cores that ran nothing else. The 300 services had 19 requests a second between them, beside two routing servers.

    contrail-bench fleet --seed 62001 --top-rate 3 --seconds 100 --idle 10 --busy 2

| | |
|---|--:|
| idle: etcd's requests a second; the nodes' cores; a search up to the present, s | 280; 0.38; 2.8 |
| from a save to its graph: p99; in each third; the longest, s | 0.34; 0.09, 0.59, 0.30; 18 |
| from a request to its save: the same | 7.8; 2.3, 10.2, 6.9; 16 |
| five searches that end 15 s ago, all complete: median; the longest, s | 0.82; 7.6 |
| six up to the present, of which three were complete | 12.6; 14.1 |
| a query about a small service; about a routing server: medians, and the longest, s | 0.76, 2.8; 3.4, 14 |
| one node's memory, in the middle third and the last, MB | 401, 451 |
| etcd's requests a second; its cores; the store's | 1,347; 2.4; 7.0 |

All 302 runs replayed, and all 49 answers were right. I had expected four seconds for a search up to the present. But it waits for the slowest of 300 recorders, and one was often more than ten seconds late. Why is not known.

Before that, there were two runs of 65 s with two faults each, on a machine whose load was 100 to 200. The 300 services had 13 requests a second between them.

    contrail-bench fleet --busy 0 --seconds 65 --top-rate 2 --nodes 4 --cores-per-node 4 --memory-per-node 8GiB

| | a debug build, before the changes to searches | a release build, after them |
|---|--:|--:|
| from a save to its graph: p99; the longest, s | 3.5; 17 | 0.49; 5.9 |
| that p99 in each third of the run | 0.8, 4.2, 6.1 | 0, 0.26, 1.4 |
| from a request to its save: p99; the longest, s | 9.2; 23 | 17; 33 |
| a search of all that ends 15 s ago: median; the longest, s | 21, once | 2.9; 19 |
| a search of all up to the present | 51, once | 7.4; 18 |
| one node's memory, in the middle third and the last, MB | 259, 296 | 158, 203 |
| etcd's requests a second | 860 | 909 |
| cores: etcd; the store | 1.5; 4.0 | 1.5; 3.9 |

All 300 runs replayed afterwards, and all 42 answers were right. In the second run two of six searches said that they lacked a part of the time.

Both lags grew in those two runs, and so did the memory. The machine's load rose during the second, from about 120 to 190, and 65 s is too short for a cache to fill. So these runs cannot say whether the lag stays level, or the memory levels off.
The first thing to look at is the wait for a save. It is the longest on the quiet machine too, and we did not profile it. The store took 0.3 core-seconds for each request, which is what the next step must lower.
