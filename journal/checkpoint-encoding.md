# Checkpoints: keys and short chains of deltas

This entry is about formats 1 to 4. [Format 5](cheaper-restores.md) keeps its chains, and stores their pages in another way. That entry also compares the levels of zstd.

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

## The guest's wait

Recording missed its target at 1e11 instructions, where 720 checkpoints come close together. The guest must wait while its pages
are compared, since handing the work over would need a copy of nearly every page first. Each changed page was visited twice, on the
guest's thread. Now it is visited once, and up to six threads share the pages. The stored bytes, and so the identity, are the same.

Routing at 1e10 with 334 checkpoints, into memory. All three ran side by side, once, under a load of 45:

| seconds | wait | CPU of the guest's thread | CPU in all |
|---|---|---|---|
| plain replay | 11.9 | 11.2 | 11.3 |
| recording, before | 15.6 | 15.1 | 24.1 |
| recording, now | 13.7 | 12.2 | 24.1 |

## Restoring side by side

On real machines a restore read 45 MB, and a loaded store took 0.11 to 0.3 s over each chunk, so it now asks for 32 at once and
not 8. (The gain from that alone was not measured.) Over half of its CPU time is hashing and unpacking chunks, and a node's cores
start neighbouring epochs, which often have the same key. So other threads unpack three chunks ahead, once for all who are reading.

Routing at 1e11, about 230 MB, from a folder into reused memory. Ranges of four rounds, under a load of 100 to 300:

| restores at once | before: wait | CPU | now: wait | CPU |
|---|---|---|---|---|
| 1 | 0.52 to 0.69 | 0.54 to 0.72 | 0.33 to 0.42 | 0.58 to 0.79 |
| 8, of consecutive checkpoints | 1.36 to 1.41 | 4.9 to 6.0 | 0.67 to 0.83 | 2.4 to 2.9 |
| 8, five checkpoints apart | 0.87 to 1.18 | 4.7 to 4.8 | 0.51 to 0.57 | 3.2 to 3.9 |
| 8, twenty apart (two rounds) | 0.78 to 0.80 | 4.7 to 5.3 | 0.85 to 0.97 | 4.8 to 5.4 |

The `restore` phase's CPU time now leaves out unpacking; the process's total has it. The first version raised the peak of eight
restores from 3.2 to 4.3 GB. It asked a folder for 32 chunks too, and allocated on the helping threads, whose arenas keep what is freed.

**Checking fewer state hashes** in a replay, one for every 4 instructions a byte of memory, took logging 1.5e9 instructions across
ten checkpoints from 3.54 to 3.50 s. That is not worth a weaker check, and was dropped.

## A wrong guess

Verifying first restored every checkpoint on its own. With over 100,000 of them that took 13 s on eight threads, for a run of a tenth
of a second. It now walks each chain once, and replays across close checkpoints.
