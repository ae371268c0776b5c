# Saving a run while it grows

**Problem.** A run could be queried only once it had ended, and killing its recorder lost all of it.

## What a query is about

1. *One ID whose length grows.* Every cache, pin and stored answer would need the length beside the ID.
2. *An immutable manifest, and so an ID, for each length.* The engine needs nothing new. Chosen. The price is that the engine sees no
   kinship between two lengths, so it reuses nothing.

## What is stored for each length

A checkpoint adds about 350 bytes to the manifest. Keeping every manifest would take 1.5 GB after a day of checkpoints and 70 GB
after a week, whatever the traffic. But an earlier manifest is a later one with shorter lists. So the store keeps the newest, and
for each length the few numbers that say where to cut. A node accepts a new manifest only if cutting it gives the hash of the last one.
That proves that every acknowledged length can still be made, and tells the node which chunks are new and must be checked.

The recorder ends every chunk at a checkpoint. Storing the unfinished chunks apart would have kept a run's ID the same as without
`--continuous`, but stores a quiet run twice. For the routing server at 1e10 instructions and 721 checkpoints, cutting took 876 MiB in
place of 870, and 33.5 s of user time in place of 32.1 (one run each, on a busy machine).

## When

The usual checkpoint follows a `recv`. So a server that answered one request and fell idle would never have saved that answer, which is
the one that somebody wants. A live run therefore goes by the host's clock, and its `recv` is interrupted for the checkpoint and made again.

With both gateways frozen for 100 s, an echo guest's slowest reply took 21 ms, and the run was saved 3.3 s after they woke.

## Retention

A host whose clock jumps a year ahead must not delete what cannot be replaced. So ages go by a clock in etcd, which a round of
cleaning moves on by the time that has passed, but by two rounds at most.

## Why `contrail replay` was slow with many checkpoints

It began a new stretch at every checkpoint that was 4 million instructions from the last, and each stretch restored its key and all the
deltas after it, and hashed the whole heap. Now a thread gets two stretches. CPU seconds on one thread, at 1e10 instructions, one run
each at a load of 50 on 32 cores:

| checkpoints | before | after |
|---|---|---|
| 2 | 9.2 | 10.3 |
| 721 | 177 | 36 |

Half of what is left is hashing the changed pages at each checkpoint, once for the replay and once for the stored copy. That is the
proof that the command is for. It grows with the checkpoints and not with the instructions, so a run of full size hardly notices it.
