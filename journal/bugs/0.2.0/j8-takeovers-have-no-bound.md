# J8. Takeovers had no bound

**Found by** the review of the design.

**How it showed.** Given 222 orphans, a node adopted more than 192, though its memory was planned for 128.

**Cause.** Only a new query was checked against the limit.

**Fix.** A takeover is checked too. The limit is now 192, and new jobs are still refused from 128, so that they cannot keep a lost node's jobs out.
The first version did not count the takeovers that were being saved, so its test failed when several passed the check together.

**Cost.** A node plans 8 MiB more for itself. If all three reapers are full, an orphan that nobody reads waits for a place.

**Test.** `a_node_takes_over_no_more_jobs_than_its_memory_is_planned_for`, which failed before the fix.
