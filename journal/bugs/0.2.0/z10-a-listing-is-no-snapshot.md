# Z10 (K13). A sound length of a live run is denied

**Found by** the tester of the store.

**How it showed.** Beside a slow link, `growing/` was listed as empty, and an acknowledged length gave 404.

**Cause.** A listing reads its shards at different moments, so it can miss both an object that is removed and the one that was written in its place.

**Fix.** `manifests_in` also asks by name for the manifest of etcd's newest length, and looks again if etcd has moved on. Every reader of manifests goes through it. If it cannot catch up, the answer is 503. The script then saw 12 empty listings, and no denial.

| other listings | |
|---|---|
| chunks, lengths, tombstones, votes | nothing is replaced under another name, so what is there throughout is listed |
| horizons | a miss puts an expiry off until the next round |
| labels and renewals | a miss matters only if etcd has lost the label while a newer one is being written. The vote on a tombstone now takes two listings, which narrows that and does not close it |

**Cost.** One read of etcd for each search for a run's manifest.

**Test.** `a_run_is_read_though_listings_miss_its_manifest`. What is left: `a_hold_that_etcd_has_lost_counts_though_listings_miss_its_label`.
