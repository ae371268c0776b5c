# W6. After etcd lost writes, new lengths got the lost lengths' summaries

**How it showed.** With etcd rolled back, a different continuation of a run got the same `Lineage::run` as the lost one, by which summaries are shared.

**Cause.** Kinship was decided by etcd's newest length alone.

**Fix.** Since [L10](l10-rollback-overwrites.md) such a fork is refused. One that is held up after that check, while the run grows and etcd loses that, is
caught when it is entered: it has stored its manifest by then, and begins a new `run` if the store has any that it does not continue.

**Tests.** `rollback.rs` `a_fork_that_slips_in_shares_no_summaries_with_the_lost_length_and_spares_it`, which pauses the fork at each step.

**Cost.** One more listing for each length. The lengths of a run that was forked share nothing from then on.
