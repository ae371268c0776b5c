# B8. A backup took time by the square of its keys

**Found by** the tester of the operator's tools, as a lead.

**How it showed.** A backup of 150,000 keys took 34 s. With several times as many, etcd can drop the backup's revision first, and the backup fails.

**Cause.** Each page of 100 keys was a range to the end of all keys, and etcd counts a whole range whatever its limit.

**Fix.** A long list reads 20,000 keys ahead without their values, so that each page has a near end. The same backup took 5 s. Each was timed once, on a busy machine. The tester's own script, of 20 minutes, was not run again.

**Test.** `a_backup_of_many_pages_is_restored_in_order_without_leases_or_the_catalog` shows that the pages are whole. No test shows the time.
