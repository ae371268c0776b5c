# Z10 (K13). A sound length of a live run is denied

**Found by** the tester of the store.

**How it showed.** Beside a slow link, `growing/` was listed as empty, and an acknowledged length gave 404.

**Cause.** A listing reads its shards at different moments, so it can miss both an object that is removed and the one that was written in its place.

**Fix.** `manifests_in` also asks by name for the manifest of etcd's newest length, and looks again if etcd has moved on. Every reader of manifests goes through it. If it cannot catch up, the answer is 503. The script then saw 12 empty listings, and no denial.

| other listings | |
|---|---|
| chunks, lengths, tombstones, votes | nothing is replaced under another name, so what is there throughout is listed |
| horizons | a miss puts an expiry off until the next round |
| labels and renewals | a miss let a held run be deleted, if etcd had lost the hold. Whoever replaces one now first writes its successor's number to a pointer, which is read by name after the listing |

A first attempt took two listings for the vote on a tombstone, which only narrowed the gap. Never removing a label would close it, but would let a user fill the store.
A late write can set a pointer back. That matters only if it lands within a listing that misses the label as well, and a deletion takes four such looks.
A rebuild whose survey lacks a folder's label now looks again, where it used to write etcd's older label back.

**Cost.** One read of etcd for each search for a run's manifest. Two small reads of the store for each look at a folder's labels, and one more write for each length.

**Test.** `a_run_is_read_though_listings_miss_its_manifest`, `a_hold_that_etcd_has_lost_counts_though_listings_miss_its_label`, `a_rebuild_finds_a_label_that_its_listing_misses`.
