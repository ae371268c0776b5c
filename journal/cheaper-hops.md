# What a wide hop costs, and a change of node

**Problem.** On 16 real machines at 1e11 instructions, a warm REPORT took 6.0 s to its first row, or 35 ms for each of 171 epochs.
In a long mix of queries at 1e10, the passes were two thirds of all CPU. This goes on from [wide-frontiers.md](wide-frontiers.md).

Unless they are said to be from those machines, figures are CPU seconds of single runs, old and new side by side, on a machine
with a load of 30 to 200. Waits there mean little. Every pair had the same digest, on all five guests.

**What counters showed.** Sweeps are sparse even under `index`: 7% of the vertices, about 15 in a block, at 60 ns each. Under `index`
the parts of a divided sweep took three times the CPU of one sweep, and were hardly faster. At 1e11 a REPORT's frontier has about
2.4 million runs, and packing and unpacking it cost more than the hop between them.

## What was done

- *Marks before labels.* A sweep first finds what it reaches, in a bitmap, and attaches labels only if they differ. Seeds and ports
  are taken a run at a time.
- *Shared claims.* If all arrivals have one label, the parts of a sweep skip what another has swept. For a REPORT under `index` at 2e9,
  on 6 cores, the chain's own thread fell from 0.36 s to 0.10 s, with the same CPU in all. With several labels, the parts now give up
  at half a sweep's waste, and one thread does the hop.
- *Passing through in bulk.* Runs are held against a bitmap of the written places, and copied between the holes. A long list of
  sets is shared from hop to hop.
- *No harvest* where the query selects no event.
- *Packing* in two bytes a run, with small sets written side by side and not hashed. Eight hops and seven changes of node at 1e11 fell
  from 0.97 s to 0.78 s, and from 11.7 MB to 10.0 MB.

| routing server, warm | instructions | epochs | before | after |
|---|---|---|---|---|
| one REPORT | 1e10 | 32 | 1.05 | 0.83 |
| one REPORT | 2e9 | 794 | 0.82 | 0.41 |
| one REPORT | 2e9 | 3,173 | 2.51 | 0.71 |
| a window | 1e10 | 14 | 2.03 | 0.99 |
| all 407 statistics replies | 1e10 | 34 | 8.0 | 7.7 |
| all-to-all | 1e10 | 34 | 35.8 | 27.7 |
| all-to-all | 2e9 | 801 | 14.2 | 12.6 |
| all-to-all | 2e9 | 3,204 | 34.0 | 23.6 |
| `index`, 256 inputs to one REPORT | 2e9 | 7 | 1.73 | 0.40 |
| `index`, 256 inputs to all outputs | 2e9 | 7 | 1.96 | 1.34 |

**What it costs elsewhere.** On the blow-up guest, whose graph is dense, a forward query went from 0.11 s to 0.26 s, and all-to-all from
9.5 s to 10.9 s. The summaries' lists were packed more tightly in the same period, and the two causes were not told apart. The
notes of a dense sweep also took more memory than its summary, so it now goes in stages.

With many short epochs, all-to-all's CPU on the chain's own thread rose, from 8.4 s to 11.3 s at 3,204 epochs, and its wait from 13 s
to 22 s. Wide steps had meanwhile been given a lower priority, which on that busy machine keeps their helpers away. It was not measured
on a quiet one, so this may be a true loss.

## What is left: the chain is still serial

On the real machines, with all but the shared claims and lists, REPORT took 7.6 s to its first row over 265
epochs. It sent 151 MiB, which means about 190 changes of node among 16 nodes, since each tail that another node has taken over adds two.
The chain's own threads accounted for 4.6 s. At that rate 800 epochs with a frontier that never shrinks would miss the target of 20 s.

These ways to overlap hops were weighed on paper only.

- *Lanes:* cut the frontier by address, and let each part go through the epochs by itself. Lanes that reach the same locations repeat
  each other, and under `index` all do.
- *A pass that only passes through,* in bands, ahead of the sweeps. What it carries depends on the cuts around the seeds, so its
  frontiers would have to be named by those too, or a recovery could mix two attempts.
- *A base and its holes.* Send the large frontier to each node once, and then only what has been taken out and added. A hop changes
  a few percent of it, so this is the one to try next.

[overlapped-hops.md](overlapped-hops.md) built the second instead.

## Wrong guesses

- *That the sweep waited for memory.* Two fifths of its samples were on one load. Prefetching moved them elsewhere, and gained a tenth at most.
- *That postcard was what made packing dear.* Without it zstd was, and the gain was a fifth.
- *That all-to-all would gain most.* Over half of it was harvests, which build and walk the sums of 72 REPORTs, and they hardly changed.
