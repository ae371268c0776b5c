# M9 (K18). Uploading a copy opened another user's query

**Found by** reading, and shown by the tester of leads.

**How it showed.** Ann asked about a recording with 32 claims, and all were deleted. Bob uploaded the run, and read her query. Her link was open to him at any number of claims.

**Cause.** A record that might not list all its claims was taken to list every later one. Links, and queries of 0.1.0, listed none.

**Fix.** A link records its claims too. A claim that a record may have left out counts only if its upload began before the query was asked. A link that still runs is open to the readers of later claims, since they join it.

**Cost.** For 32 claims or more, and for older records, two nodes' clocks are compared, to the second. As documented, a copy that is uploaded while the recording is *not* deleted still makes its owner a reader of its queries.

**Tests.** `a_later_upload_of_a_deleted_run_leaves_its_queries_with_their_users` now goes on with 33 claims and a link.
