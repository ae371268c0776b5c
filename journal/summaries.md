# What an epoch leaves behind

**Problem.** A summary has to serve a forward pass, a backward pass and every later query, and be small enough to keep.
A log of two-parent unions can only be swept whole, and the spike that preceded the project measured 20 to 135 ms for one
sweep. Times 800 epochs in a row, that alone misses the 5 s for a warm query.

**Choices.**

- *Index everything both ways.* Edges are kept as parents and as children, and ports by place and by vertex. That doubles
  the edges, and in return one traversal serves both passes and costs only what it reaches.
- *No separate transfer graph.* Each vertex has four bits that say which kinds of port it has a path from or to. The
  serial chain visits only vertices that lead to the far side. A second graph would sweep faster, but has to be built and kept.
- *Fold unions into their owner.* A union that serves only one other value is not a vertex. One backward sweep finds the
  owners, and folds diamonds as well as chains.
- *Ports are runs.* A copied string or the four bytes of a sum take one 12-byte port.
- *Shadow by 64-byte lines,* not pages. The spike found 96% of pages changed in an epoch, but only 25 MB of lines in 111.
- *Read-only pages are clean.* No input can reach them, so format strings and tables make no entries.
- *An epoch may be several summaries.* When the graph reaches its budget, the worker seals it and starts another. The
  coordinator's tiling does not change, so running out of memory needs no message.
- *A summary carries its own events,* so a warm query reads nothing from the store.

[sealing.md](sealing.md) and [sealing-in-buckets.md](sealing-in-buckets.md) say how they were later made smaller and cheaper.

**First figures** (interpreter; 16 jobs on a busy 32-core machine, so times are high). Routing server, 1e10 instructions, 48 epochs:

| policy | restore | log | seal | summaries |
|---|---|---|---|---|
| `data` | 6.0 s | 103 s | 35 s | 4.8 GB |
| `copy` | 5.4 s | 78 s | 12 s | 1.7 GB |
| `index` | 5.1 s | 191 s | 180 s | 7.8 GB |

Two warm forward queries spent under 5 ms of CPU in all their hops together.

**Wrong guess.** I expected about 0.1 bytes of summary an instruction, as in the spike's 4e9-instruction epochs. Epochs of
2e8 give 0.48: this guest formats more of its output, and a short epoch has far more that is live at its ends for its length.
