# Checkpoints: keys and short chains of deltas

## The problem

In a cold query, hundreds of workers each restore one checkpoint, and the slowest sets the pace. That argues for whole
checkpoints. But 720 of them, with the run's events, should also stay near 100 GB. A server changes nearly every page in
30 s, so storing only changed pages saves nothing.

## What was measured

A delta holds the XOR of each changed 64-byte line. One constant, `CHAIN_PERCENT`, says how large the deltas after a key may
grow against that key; at 0 every checkpoint is whole. The machine was shared and busy, so sizes are exact and times are rough.
Restores are from a local folder, on one thread, into reused memory, best of three, and include checking the state hash.

**The routing server:** the first 6.4e10 instructions of the 3e12 run with seed 7, and 16 checkpoints 4e9 apart. Its memory grew
from 40 to 234 MB. Times are for the last five checkpoints.

| deltas allowed | keys | stored | restore | the guest waits |
|---|---|---|---|---|
| none | 16 | 1,082 MB | 0.37 to 0.40 s | 0.16 to 0.18 s |
| **75% of the key** | 8 | 577 MB | 0.41 to 0.56 s | 0.11 to 0.17 s |
| 200% of the key | 4 | 388 MB | 0.44 to 0.72 s | 0.11 to 0.13 s |

At 234 MB a key takes about 97 MB in the store, and a delta about 17 MB (58 MB before zstd).

**A synthetic heap** of 500 MB, with about a million scattered words changed between each of 14 checkpoints:

| deltas allowed | stored | restore |
|---|---|---|
| none | 2,549 MB | 0.86 to 1.0 s |
| **75% of the key** | 587 MB | 0.88 to 1.4 s |

`cargo run --release -p contrail-recording --example costs` prints sizes and times of this kind for any recording.

## The choice

75%. Extrapolated to 720 checkpoints at 234 MB, whole ones take 70 GB, 75% takes 31 GB and 200% about 19 GB; the events add 39 GB
to each. So 75% brings a full run from about 109 GB to 70 GB, and costs the slowest worker under 0.2 s. Going on to 200% would save
a further sixth, and double that cost.

The rule counts bytes before compression. Compressed sizes arrive from other threads later, so using them would make the guest
wait or make the recording depend on timing.

A delta against the key, rather than against the checkpoint before, was not built. It would bound a restore at two reads, but
each delta would repeat all earlier changes, which is quadratic when checkpoints are close together. A chain lies in one
stretch of one stream, so its chunks are requested together anyway.

Comparing and copying stay on the guest's thread. Handing the work over would need a copy of nearly every page first.

## A wrong guess

Verifying first restored every checkpoint on its own. With over 100,000 of them that took 13 s on eight threads, for a run of a tenth
of a second. It now walks each chain once, and replays across close checkpoints.
