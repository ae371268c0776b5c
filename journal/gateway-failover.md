# Getting past a silent gateway

**Problem.** A dead gateway refuses at once. A paused or cut-off one says nothing, and so does a healthy one that waits up
to 14 s for Ceph to get over a frozen storage daemon. A cold query waits for its slowest chunk.

**Options.** Only the last was built.

1. *`object_store`'s own timeouts and retries.* They know one endpoint, and a timeout short enough for a paused gateway
   would fail every request during one of Ceph's stalls.
2. *Health probes.* A gateway that is cut off from the storage daemons would still pass them.
3. *Never give up on an attempt, but add one elsewhere after a silence.* The first answer counts. Silence is measured from
   the last bytes received, and must last four times the usual wait, so that a store which is merely busy does not get
   everything twice. An overtaken gateway goes to the back for 5 s, and then one request tries it.

The price is that a write may land twice, and late. So a key only ever gets one content, and conditional and multipart
writes are refused.

**Measured**, one run each, on a busy machine: 538 MiB through 3 nodes and 2 gateways, with the fault in the middle.

| | upload | download |
|---|---|---|
| no fault | 3.1 s | 0.8 s, 1.1 s |
| one gateway paused | 3.2 s | 2.0 s |
| one gateway killed | 2.5 s | 0.8 s (dead from the start) |
| one node killed | 3.4 s | |
| one node paused | 12.5 s | |

A paused node is dear because the client notices it by a ping, which must be given 8 s since it queues behind the chunks
on a slow link. We left that at first. The client now [races health checks](half-dead-nodes.md) instead.

**The chunk cache** trusts nothing on its disk. A file is checked against its name when it is read, so there is no index,
lock or sync to get wrong, and a disk that is full, damaged or old is just a miss.

**A queue is not a silence.** On real machines, the first cold query of four fresh nodes changed gateway 280 times in 1,609
fetches, with nothing broken; the second, never. Eight restores ask for some 200 chunks at once, before any usual wait is
known, and each needless change sends a chunk over the network twice more. So while a gateway answers other requests, a
request now waits 2 s longer. The price is those 2 s, once, where a gateway has lost only some of the storage daemons.
