# S1. The audit log fills the store

**How it showed.** 283,502 refused requests with long addresses left a store 97% full, after which nobody could upload or delete.

**Cause.** Only entries that waited in memory were charged to their user. Stored ones were charged to nobody, and passed the store's limits, as they must for a deletion to be logged.

**Fix.** `cluster/node/src/audit/budget.rs` counts each user's stored bytes in etcd, by the hour. A user has a tenth of the store, and a hundredth once it fills. Past that, requests are refused as `store_full`,
apart from uploads, listing, cancelling and deleting, so that no recorder stops and room can be made. The entries of such a user have only the route's pattern, and so merge into a few counts. A deletion keeps its recording's ID.

**Test.** `cluster_queries/audit.rs` `a_flood_of_requests_takes_only_its_users_part_of_the_store`. Before the fix all 40,000 requests were taken.

**Cost.** One key in etcd for each heavy user, written once for each 256 KiB of entries. A node reads it every ten seconds while that user is active there, so a user can pass the limit by a few seconds of requests on each node.

**Failed first.** A node that read the key only when it wrote never learnt that a user who sent it little had passed the limit elsewhere. The test's second node showed that.

**Rejected.** A fixed size for each user: a fleet of recorders under one account would reach any such size, and stop. Dropping or expiring entries: that allows reads with no trace.
