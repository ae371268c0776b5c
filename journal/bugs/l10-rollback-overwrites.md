# L10. After etcd was rolled back, holds and lengths were overwritten

**How it showed.** With etcd put back to before a hold, the claim could be deleted or expire, and a change of readers overwrote the hold. A run could be forked
from before its lost lengths, whose manifest and chunks were then removed.

**Cause.** Only the cleaner compared etcd with the store, every ten minutes.

**Fix.** Every change begins with `reconcile`, which adopts the store's tombstone and newest label. A new length or an expiry first enters the store's longest
manifest. A manifest is removed only once a stored one is shown to continue it, and a length is read from any manifest that does.

A deletion that names a claim which etcd has lost enters it first, since 404 would pass for success.

A final manifest never replaces another that is sound, whatever etcd expects.

A reader who had been removed was let in again too. So a node reconciles a claim before it lets in anybody but its owner or an administrator, at most once in five
seconds. At first it went by etcd if the store took over half a second, which let the reader in after all. Now it does that only if a watch shows that etcd has lost nothing ([S111](s111-default-reader-without-store.md)).
Lists still showed him the claim and its queries. Now a list that has a claim of another user waits for one listing of all labels, which is good for five seconds too.
What owners and administrators see is etcd's state until the claim has been reconciled. A restore of etcd ends those watches, and each new one reconciles all labels and deletions.

**Tests.** `access.rs` `a_removed_reader_stays_out_when_etcd_is_rolled_back`, `he_does_so_even_while_the_store_is_away` and `and_no_list_shows_him_the_recording_or_its_queries`; `rollback.rs` `a_hold_that_only_the_store_knows_is_neither_overwritten_nor_overlooked`, `a_run_cannot_be_forked_from_before_its_lost_lengths` and
`a_claim_that_etcd_has_lost_is_still_deleted_for_good`.

**Cost.** About eight more small requests to the store for each change and each length.

**Other ways.** At first every change entered the store's longest manifest too. Then a rename could lengthen a killed run by a manifest that was never
acknowledged, which failed a test of `always_on.rs` now and then.

Create-only labels are not possible: the gateways' failover may repeat a write, and so refuses conditional ones. Instead a version is at least
the time in milliseconds, so one whose write is still on its way is not given out again. Order never rests on that clock.
