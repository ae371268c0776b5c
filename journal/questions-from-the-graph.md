# Answering `why` and questions about the state from the graph

**Problem.** A question about the state or about branches replayed the run from its sources to its sinks, even on a linked recording. At 1e10 instructions `why` took 12 s, and that grows with the run.

Such a question needs two things. One is what happens between the last cut and its sinks, which no graph holds. The other is the sources of the locations that this draws on at the cut.
The graph's [changes](../crates/core/graph/FORMAT.md#changes) name those, but a link named only the locations that lead to some output. A counter that only a branch reads had no name.

| option | |
|---|---|
| use the graph only if every location that the question needs has a name | a missing name may mean "clean" or "dropped", so the answer could be wrong |
| count every branch's operands as used while linking | it would serve `why`, but not the state, and summaries would have to list what branches read |
| name all that each epoch writes, under every policy | every graph would pay, and a dense one most |
| name all that each epoch writes, under `table` only | chosen. The commands and the page ask under `table`, and a stream has to name nearly everything anyway |

**Decision.** One task logs the span from the last cut to the sinks, prunes it backward, reads the changes from the newest segment to the oldest until it has a name for each location, and runs the forward pass from those sets.
A stream that has looked ahead leaves out what the next epoch overwrites unused. A branch in that epoch may still read it, so such a segment serves only questions that begin after the epoch that it looked at.

The question's own passes are still used if that one task would cost over twice what each core of theirs would, or if the question covers over 4 MiB of memory that the guest has used.
The first version went by the size of the range that was asked about, so a question about all memory never used the graph.

**The price.** A graph under `table` also lists the copies that nothing reads, so its explanations take the slower way that those of streams take.
