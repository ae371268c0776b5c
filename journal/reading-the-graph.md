# Reading the graph: fewer requests, and shorter tails

**Problem.** At 3e11 instructions on 80 cores, 240 linked queries a minute gave a narrow p99 of 102 s, against a median of 0.3 s. The storage hosts' CPU was saturated while executors waited.
The slow traces also showed a second cause: each slow narrow query had first run for many seconds in a lookup's 180 MiB, was killed, and ran again.

Unless stated, figures are single runs of `crates/core/graph/examples/graph_costs.rs` on the routing server at 1e11 instructions in 125 segments, with 1 GiB for each part, planned for 32 cores.
Times are CPU seconds on a machine with a load of 30 to 150, so they are rough. Counts and bytes are exact.

## What a request costs

One local Ceph cluster, with TLS, and ranges of an object of 12 MiB:

| KiB in a request | 4 | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| ms of CPU at the gateway and the storage daemon together | 2.4 | 2.6 | 3.1 | 5.8 | 17.3 |

That is 2.3 ms a request and 3.5 ms a MiB, so a request costs the store as much as 680 KiB do. The node and the network also pay for each byte, so we bridge gaps of up to 256 KiB.

## The node's reads

| option | |
|---|---|
| bridge gaps in the reader | The gaps would cross the executor's socket too, and the reader cannot know what the node has. It saves little by itself: a window's 8,592 reads become 7,527 |
| a sparse file for each object, which executors read themselves | No copy, but a segment's rows would be evicted together with its history, and an executor would hold files that others depend on |
| **pages of 64 KiB in one file, fetched once for the node** | Most of a wide query's reads are the same tables, events and history for each part. Rows are read once, and are not kept |

A page's hash is kept in memory and checked at each read. The reader checks too, but it would blame the graph, and have 45 GB linked again for one bad sector.
The cache takes at most half of the room that is left on the disk, because summaries count on that room and a query fails without it.

A narrow query's small batch goes straight to the store. Larger batches wait at the node, in one queue for queries of one part and another for the rest, each of which has 16 MiB of cost at the store.
A page counts as on its way only once its request has left the queue. Otherwise a narrow query would wait in a wide one's queue for a page that both want.
Ranged reads go to the least busy of the node's gateways. Before, one gateway on two cores served all of a node's reads.

## Forward queries

| what was wrong | the change | before | after |
|---|---|---|---|
| Following a running total scanned every later lasting union. Four fifths of those refer only to inputs. | Each segment has a *skeleton*: 7.8 MB against 45. | 59 MB, 0.34 s | 29 MB, 0.18 s |
| The rows were then found by one block of the index for each node of the total. | The few references from rows to a skeleton's nodes are indexed apart. | 11 MB of index | 1 MB; 18 MB and 0.11 s in all |
| One long-lived channel widens every outline, so a query about a channel read all channels. Each of its 32 parts also searched the other parts' transient unions. | Each segment lists its channels. A part keeps to its own segments, and there are fewer parts. | 2,352 MB, 47 s | 650 MB, 8.1 s |
| A search that outgrew memory went backward from every output, on one core. | Transient unions are forgotten once their rows are written. Where descendants are very many, the index is skipped. | `index` at 1e10, one input: 73 s | 14 s |
| | | the same, 256 inputs: 207 s | 29 s |

If the lasting descendants alone do not fit, a query of one part asks for more memory, and at the node's limit turns to its own passes.

Of 300 random inputs, the p99 went from 1.4 to 1.1 s at the byte grain and from 1.6 to 0.75 s at the event grain, and from 52 round trips to about 33.
What is left is not the running totals. It is a shipment that lies in up to 70 REPORTs, each of which is a chain of transient unions.

*Wrong guess:* that this tail grows with the run. The server keeps 900,000 shipments and makes 72 reports at any size, so a longer run has each shipment in fewer of them. The running totals do grow.

Smaller blocks in the index would have cut the decoding for each node, but not the thousands of requests, and would have made its tables four times as large. They were not built.

## Backward queries

| | before | after |
|---|---|---|
| a REPORT in a lookup's memory | 6.5 s and 359 MB, by the method for dense graphs | 0.1 s to ask for more, then 0.9 s and 38 MB |
| half an hour of sinks against five minutes of sources, as one part | 12 sweeps, which decode 211 MB; 3.1 s | 2 sweeps and 72 MB; 1.9 s |
| an hour of sinks against the same, in 34 parts | 12.1 s, 879 MB | 5.0 s, 673 MB |
| all-to-all at the event grain | 193 s | 174 s |

Each batch of rows crosses the history of its running totals, so a part should have few batches. Rows that can have no source are now dropped as they are decoded, and only the answer's first part begins with small batches.
A sweep frees the state of the nodes that it has passed. A window now goes backward from the start, where each part used to try going forward and give up.

On `compactor` and `mixer` at 2e9 and `chains` at 3e9, narrow queries and all-to-all cost what they did before, within the noise.

*Wrong guess:* that the slowest reports on real machines were REPORTs. The benchmark picks outputs that contain that word, and five in six of those are replies to STATS, whose answer grows with the run:
143 MB at 1e11 and 500 MB at 3e11.

## On real machines

With the cache and the first of the changes above (`3cea98b`), at 3e11 on 80 cores, a REPORT took 4.9 s where it had taken 10.2, and a window 2.6 s where it had taken 5.6.
At 240 queries a minute with three faults, none was refused and the narrow p99 was 11 s. The workers' CPU was the limit, and the storage hosts were at 40%.
