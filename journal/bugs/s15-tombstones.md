# S15. Nothing limited a user's tombstones, or the listing of an eviction

**How it showed.** A user who uploaded and deleted without end left a tombstone each time, which takes the store's space and the cleaner's time for good.
And a node that evicted graphs held the name of every derived object in memory.

**Fix.** The transaction that dooms a folder counts it for its owner. A new upload is refused once that count and the user's folders reach `uploads_per_user`, by default 16 times `recordings_per_user`.
Deleting is never refused, and no tombstone is removed. An eviction keeps only the oldest 16,384 objects as the listing arrives, and the next goes on five seconds later.

**Tests.** `memory.rs` `the_tombstones_that_a_user_leaves_are_limited` and `a_user_can_be_allowed_more_uploads_without_more_recordings`; `space.rs` `one_eviction_holds_only_so_many_names_and_takes_the_oldest`.

**Cost.** After 80,000 uploads a user needs an administrator, who raises the setting. The count is only in etcd, and begins again when that is lost or restored.

**Other ways.** At first the limit had no setting of its own. A quota of five recordings then shut a daily user out after 80 days, and the only ways back were a larger quota or editing etcd by hand.
Old tombstones cannot go: a backup of any age may name their folders, and a write may be held up for any time. A count that falls with time would bound the rate, but not the number.
