# Saving a run while it grows

**Problem.** A run could be queried only once it had ended, and killing its recorder lost all of it.

## What a query is about

1. *One ID whose length grows.* Every cache, pin and stored answer would need the length beside the ID.
2. *An immutable manifest, and so an ID, for each length.* Answers, pins and access need nothing new. Chosen. The price is that
   the engine must be told of the kinship between two lengths, or it reuses nothing.

## Keeping up with the run

**Problem.** A query on a new length replayed the run from its start, and `link_on_upload` linked every length. The targets are two cores beside a run of 3e12 instructions
in six hours, which is 14 ns for each instruction, and an answer about the newest checkpoint within 10 s.

| option | cores at that rate | |
|---|---|---|
| link each length afresh | 28 after twelve minutes, and 830 after six hours | That is one measured link, 832 core-seconds at 1e11, for every 30 s. |
| extend a graph that is not pruned | not built | Pruning needs the future, so this graph keeps all that may yet be used. The routing server's summaries are three times its recording, and the store holds four copies. It also needs a second way to link. |
| share summaries, and link at each doubling | 3.1 | measured |
| **share summaries, and link at each fourfold length** | **1.6** | measured: 273 core-seconds to replay, 138 to link and answer, and 31 in the nodes |

The last two are from `contrail-bench growing --instructions 3.9e10 --nodes 2 --cores-per-node 4`: nine lengths in 281 s, the queries and the final link included. Each is one run of a development
build, at a load of 100 to 150 on 32 cores, where plain replay was about half as fast as on a quiet machine. Linking's scans were rewritten between them, so the step is not all the milestones' doing:
these only cut the instructions to link from 2.6 times the run to 1.5. At worst, when a run ends just after a milestone, that is 2.3.

| the wait from a length's acknowledgement, for the sources of ten outputs | first run | second run |
|---|---|---|
| the newest outputs, five queries | 6.1 to 8.8 s | 8.3 to **10.9** s |
| those of a minute earlier, four queries | 0.11 to 0.19 s | 0.25 to 0.37 s |

Recording with `--continuous` took 1.00 and 1.11 times plain replay.

**One epoch for each length.** The newest 30 s take one core about 15 s, so that alone misses the target. Splitting every span among idle cores would meet it, but each part first replays plainly from the
checkpoint: a span that a query had split took 31 to 53 core-seconds. It also leaves more summaries for every later pass to cross. So a followed span is split only once a query waits for it. Checkpoints every
10 s would shorten that wait, for a larger recording.

**Who vouches for kinship.** *Wrong guess:* that it is enough for the longer manifest to contain the shorter. It could append a checkpoint, or an input, that lies before the shorter one's end. A summary made from
that would have poisoned the shorter length's answers and its graph, which everybody with a claim on that ID shares. So the catalog refuses such a manifest. A hash of the run's beginning could not name the
series either, since anybody with a copy can continue it in another way. The name is random, and etcd keeps it beside each length.

**A summary that passes a length's end** has outputs that the length does not. Clipping each query's selectors would have left links and explanations to mend too. Making the end a cut costs one replay, and only when an old length is asked about.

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
