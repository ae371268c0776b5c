# K48 and A1. Missing reports make the store look emptier

**Found by** reading (K48), and by the tester of the promises (A1).

**How it showed.** One of five hosts of a full store died. 25 s later it counted as 78% full, took uploads, and reached 98%. With no report at all, every write was admitted.

**Cause.** A report that was missing counted as a disk that did not exist.

**Fix.** Each node remembers its last reading with all daemons, and reads every 10 s. With fewer reports the store stays as full as it was, less what deletions must have freed, until the copies have been made anew or six hours have passed. With none, uploads get 503, and other writes go by the last reading.

**Cost.** After a loss, a store from which much is deleted can look up to a quarter fuller than it is, for six hours.

**Two holes were left.** A node that started meanwhile had nothing to remember, so the reading now lies in etcd, under a lease of six hours. And a host that returned empty reported again, with its copies counted nowhere. Now a daemon with under nine tenths of the median's share counts as having that share.
The cost is a write to etcd for each half percent of change, and that a new host counts as filled until the others have given it their copies.

**Test.** `a_full_store_is_no_emptier_for_reports_that_are_missing`.
For the holes, `a_node_that_starts_while_reports_are_missing_admits_nothing_to_a_full_store` and `a_store_is_no_emptier_while_hosts_that_returned_empty_are_filled`.
