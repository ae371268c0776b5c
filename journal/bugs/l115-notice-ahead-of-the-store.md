# L115. A held-up expiry took an acknowledged length, once any node's clock had been ahead

**How it showed.** A node whose clock was ahead renewed a run once. From then on the run's renewals rose by one, and no longer with the time. Some heartbeats reached only etcd, the run fell silent, and its expiry
was held up after the doom. etcd was rolled back, and the recorder returned. Its new length got a number below the notice's, was acknowledged, and was then buried by the vote of [L41](l41-held-up-expiry.md).

**Cause.** A notice named numbers that only etcd had, and only the clock kept later ones above them.

**Fix.** Before a claim is doomed, the store gets the label and the renewal that the notice will name. Every change begins by reconciling with the store, and so counts on from there.
Since etcd may be rolled back after that, a renewal is also stored under a number above all that the store has.

**Tests.** `held_up.rs` `a_held_up_expiry_takes_no_new_length_though_some_clock_was_once_far_ahead` and `nor_one_that_was_under_way_during_the_rollback`.

**Cost.** One more listing for each removal, and one more write for most expiries.
