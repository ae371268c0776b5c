# BC8. A restore deleted the cluster's recent queries

**Found by** the tester of operating and access.

**How it showed.** With every default, `cluster restore` of an old backup exited with 0, and 6,272 of the 20,000 newest queries were then unknown, with their answers. Expired queries of the backup had taken their places.

**Cause.** Expiry by number took the order of etcd's revisions for the order of the ends. A job that came from the store was entered as the newest, and only the restore's last step mended the order. The reaper ran meanwhile.
A query whose answer had been repaired, or one that etcd had lost and got back, displaced a later one in the same way.

**Fix.** There are two rules.

1. A job expires by number only if `queries_kept` others are later both by revision and by the time in their records. The time alone would have been simpler, but then a node whose clock is behind would have its answers deleted first.
2. A restore takes only as many of the backup's jobs as fit beside the cluster's own, the newest first. This needs no clock, and holds whichever release the reaper runs.

**Cost.** Once there are more than `queries_kept`, the reaper reads each ended record once, and remembers its time. Where the two orders disagree, jobs stay until later ones have ended.
A rebuild still enters jobs by the times in their records, so a wrong clock decides after one.

**Tests.** `old_queries_that_enter_etcd_last_displace_none_that_ended_later` and `a_backup_adds_only_the_newest_queries_that_fit_beside_the_clusters_own`.
`a_query_whose_nodes_clock_is_behind_does_not_expire_before_earlier_ones` guards against going by the time alone.
