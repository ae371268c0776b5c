# Q9. Each lost worker erases most of a link

**How it showed.** A link of 10 s had not ended after 78 s and 27 losses.

**Cause.** A lost epoch is cut anew, so its summaries differ, and `erase_dependents` drops the backward stages of all earlier epochs and every forward stage.

**Still open.** `losses.rs` `a_link_ends_though_one_worker_after_another_is_lost` shows it, and is expected to fail.

**Other ways.** None has been tried. By reading, equal cuts are not enough: the buckets need a file from every epoch at once, so the link still needs a gap between losses as long as one repair.
The pruned epochs and the bundles for the buckets would have to be kept in the store. Moving the link to ever fewer workers would not help where each machine fails alike.
