# Which passes a query needs, and what they carry

**Problem.** JetStream always runs a forward pass of bare locations and then a backward pass of (sink, location) pairs.
Its aggregation scaled 2.4 times on 128 cores, and no result is final until the end. We need narrow queries not to wait
for a wide pass, and wide ones to stream.

**Choice.** A pass that carries identities visits only what its own end reaches, so it prunes that side by itself.

| query | passes | rows are final |
|---|---|---|
| few sinks | backward, with sink identities | when the pass ends |
| few sources | forward, with source identities | epoch by epoch |
| both wide | backward with bare locations, then forward with source identities | epoch by epoch, in the second pass |

The wide case mirrors JetStream on purpose. With identities going forward, each row is made whole at its sink's epoch,
so the answer streams in order and nobody holds all of it.

A pass also stops as soon as its frontier is empty and it has no seeds left. Most replies depend on little, so most cold
queries end after the first wave of epochs. The workers then seal the rest when idle, because follow-ups usually come.

**Sets of identities.** These options were weighed on paper against two patterns that real guests have.

| representation | a running counter | two sums of one stream, as in Adler-32 |
|---|---|---|
| sorted runs at every vertex | quadratic | quadratic |
| spell a set out only where two results share it | linear | quadratic: every step is shared |
| persistent tree | n log n | n log n |

The tree has one bad case left: two large sets that grew apart, united again after every small change. Remembering the
unions of subtrees that took 12 steps or more fixes that, and a test counts the branches that it allocates.

**One label type.** The bare pass uses the same sets with a constant label. A generic label would make its frontiers a
quarter of the size, at the price of two copies of every type up to the scheduler.

**First figures** (routing server, 1e10 instructions, 48 epochs, warm, 16 jobs on a busy machine):

| query | wait | serial hops | answer |
|---|---|---|---|
| one input, forward | 0.012 s | under 5 ms | empty |
| all 407 statistics replies, event grain | 33 s | 28 s | 32 M runs |
| all-to-all, event grain | 68 s | 57 s | 41 M runs |

So narrow hops are free, and wide ones were the whole wait. [wide-frontiers.md](wide-frontiers.md) goes on from here.
