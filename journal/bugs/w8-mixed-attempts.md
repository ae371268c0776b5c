# W8. The simulation missed a planted linking bug

**Seen.** The mutant of `scripts/mutate` that keeps what was built on an earlier attempt's names survived. The scheduler itself was right.

**Cause.** `link::finish` checked that segments adjoin, and not that their names agree. So a mixed graph was published, and was wrong only if a small guest happened to show it.

**Fix.** A pruned epoch has a digest. The chain of transfers folds those into a digest of all epochs so far, which goes with every name, exit, entry and segment. Each stage refuses inputs
that disagree (`core/graph/src/link/basis.rs`). Such a link fails with `Failure::Graph`, and its coordinator begins it again.

**Tests.** `segments_of_two_attempts_are_refused_though_they_adjoin`, and `a_link_that_loses_a_worker_while_it_names_its_epochs_makes_an_exact_graph`.
With the mutant planted by hand, that test and `a_link_that_loses_a_worker_at_any_moment_makes_an_exact_graph` both fail on many of their seeds.

**Cost.** One XXH3 pass over each pruned epoch, and 33 bytes in each item that goes to or from a shard.
