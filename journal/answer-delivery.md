# From the engine's rows to the client's last byte

**Problem.** An answer has between no bytes and 10 GB. A warm query takes the engine milliseconds, and one lost storage
machine stalls Ceph for over 10 s. The reader may be slow, absent, or on another node, and the coordinator may change.

**Choice.** The canonical text is a pure function of the query, so it is cut at fixed offsets into parts of 4 MiB, and every
attempt writes the same text under the same names. Overlapping coordinators, late writes and repairs then need no rules.

- Up to 32 KiB, the answer goes into etcd with the write that marks it done, and the store is not touched.
- The coordinator holds the last eight parts and the tail. An answer of up to 36 MiB reaches its reader while the store is stalled.
- A reader that falls behind reads from the store. Letting it slow the query was rejected, as it would hold reserved cores.
  So was a spool on local disk, which a full disk would break.
- The node that serves a client passes on whole rows only and remembers the last sink, so any source can replace any other.
- The end marker waits up to 25 ms for the write that marks the query done. Never waiting would let a script read an
  answer and then be refused the deletion of its recording. Always waiting would put Ceph's stalls on the path.
  After those 25 ms the coordinator *vouches* for the answer with one fenced write, and the marker follows that.

**Measured** with four nodes of two cores on one machine, at a load of 40 to 90 from other work; test profile. One warm
narrow query, repeated, from submission to the end marker:

| | queries | median | p99 |
|---|---|---|---|
| read from its coordinator | 500 | 13.9 ms | 28.8 ms |
| of which until it is acknowledged | 500 | 10.9 ms | 22.9 ms |
| read through another node | 500 | 16.2 ms | 36.9 ms |
| 32 clients at once (248 a second) | 1,600 | 121 ms | 263 ms |

An answer of 338 MB took 6.0 s while it was being computed, and 0.7 s from the store.

**A surprise.** The same kind of query took 73 ms from the command line. I suspected a delayed acknowledgement, or the 50 ms
stagger in the client's choice of node. It was AWS-LC timing the CPU to seed its generator. Seeded by the kernel, the
command takes 34 ms.

**A mistake.** At first a stalled reader kept its query's last parts in memory for as long as it stayed connected, up to
36 MiB for each. The writer now frees them when it goes, and the reader continues from the store.

**A bug.** At first the end marker simply went out after the 25 ms. On twelve machines the checker found 3 of 2,174 queries
whose stream had ended well and which a racing cancellation then ended as `cancelled`. A vouched query now ends only as done.

**A bug in that fix.** The cancellation then ended the query with no stored answer, and freed its recording. It was 1 of 4,248
queries on thirteen machines, and showed only as a warning in a log, because its reader had it computed again. The cancellation
now leaves the query done but under repair, so a successor stores the answer before the recording can be deleted.

**Large answers.** On real machines a REPORT's 351 MiB reached its reader at 85 to 140 MB/s. The writer could be only eight parts ahead
of the store, which is the likely cause. Now a writer may borrow more parts from a 32nd of the node's memory, and parts are stored
compressed. Such rows repeat, so zstd's long matching pays: 87 MB became 6.5 MB in 0.13 s, against 26.8 MB in 0.5 s without it.

**The wire.** On later machines the same REPORT spent 7.5 of its 10 s on the way to a client that could take 50 MB/s. For one
at 1e10 instructions, whose 253 rows have 86.8 MB:

| | MB | |
|---|---|---|
| zstd -1, as an HTTP library would apply it | 26.8 | 0.7 s of CPU, so slower than no compression on a fast link |
| the same with long matching, in the 8 MiB window that HTTP allows | 3.0 | 0.12 s; but a window for each open stream, and no help once a row is longer than it |
| **gaps in place of positions, and a mark for a repeated row** | **2.8** | keeps only the last row |

From the store, it then took 0.09 to 0.11 s over loopback against 0.14 to 0.16, and 0.11 s against 1.66 at 50 MB/s. The client's CPU did not
rise. It is asked for with `Accept`, so old nodes and new clients mix. Between a coordinator and a relaying node the text is still canonical.

**A third.** If that successor then failed, the query was `done` and its reader got a failed query's error. Two more attempts now follow, and
after them the reader gets `answer_lost`, with the reason.

**The 25 ms were mostly wasted** on an answer that goes to the store. Its reader now asks for the vouching at once, and a deletion waits a moment
for the query. Side by side on a very busy machine, the command's median for 423 KB fell from 126 ms to 105 ms; for an empty answer it was 42 and 40 ms.

**A row of gigabytes.** At 3e12 instructions, one output under `index` has one row, of about 3 GB. Its pass ended after 146 s, and then
the coordinator fell silent for 13 s: it joined the row under the node's one lock, and formatted it on a thread of the runtime. A reader's
node took the query and did the same. We cancelled the third attempt. No smaller run had shown this, since the row grows with the run.

- The parts now leave the lock as they are, and are joined outside it. The text is written half a million runs at a time.
- The limit on a row, 2^26 runs, had counted only epochs that were still sending. So one query failed or not by the luck of its timing,
  and a row could outgrow the node unseen. All parts now count, against 35% of the node's memory.
- A guest that sums every other byte of 375 MiB has a row of 1.9 GB. Read through another node, it took 27 and 31 s against 37, and
  the client held 2.3 GB against 7.2. Both versions lost their first coordinator once. A coordinator takes the pages of its *own*
  epochs in one turn of the lock, which there lasted 0.25 s for each. That is not fixed.

**Not done.** While the store is stalled, a finished answer above 32 KiB that has left memory is waited for, though it could
be computed again. A row is held whole by the node that serves it, however long it is.
