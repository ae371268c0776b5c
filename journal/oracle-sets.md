# The oracle's sets

**Problem.** The oracle must be plain enough to trust, yet answer for billions of instructions with every input selected.
The routing server has counters that gather millions of sources, so a union that copies its operands is quadratic.

**Choice.** The rules see only `union`. A union notes its two operands, a collector frees what no location holds, and
members are gathered at a sink. The only change made to a node is to replace it with its own members, so the rules that
decide when to do that can cost time but not an answer.

Rejected without being built: hash-consed tries, which pay for every union although most die unread; and reference
counts, which touch memory at every move and cannot tell which location keeps a long chain alive.

**Measurements.** `routing`, seed 7, the sources of three late outputs. The machine was shared, at a load of 16 to 90 on
32 cores, so times are good only to a factor of two; the answers were the same throughout.

| version | `data`, 1e9 | `index`, 1e8 | `index`, 1e9 |
|---|---|---|---|
| one walk for each sink byte; list large sets at each collection | 12 s, 239 MB | 6.5 s | over 45 s |
| one walk for 64 sink bytes | 22 s, 257 MB | 11 s | 138 s, 1.8 GB |
| and list only when the live graph has doubled | 13 s, 339 MB | 4.0 s | 43 s, 2.3 GB |

A forward query from four inputs took 5 to 7 s for 1e9 on `routing`, `chains` and `blowup`, in at most 70 MB. At 1e10, under
`data`, the sources of the last eight outputs took 151 s of CPU and 2.8 GiB, and equalled the engine's. Longer runs are untried.

**A wrong guess.** We blamed the slow `index` query on walking the graph once for each byte, and fixed that first. It
showed no gain. The profile had already put 39% in marking: each collection walked the live graph three times.

**What remains.** Where the graph itself stays live, the oracle holds all of it: `blowup` under `index` passes 8 GB before
1e9 instructions. It does not spill, and says so when `--memory` is reached. It reserves room to walk every node, so it
gives up at about half of the limit.
