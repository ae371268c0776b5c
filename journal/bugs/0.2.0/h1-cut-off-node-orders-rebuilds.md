# H1. A node without the store ordered rebuilds for ever

**Found by** the tester of the fix of M10, which caused it.

**How it showed.** One node lacked both its mark and the store. The sound nodes then refused three requests in four.

**Cause.** That node stopped the others by ordering a recovery, and did so again whenever one had ended. Its mark may only have been dropped for its age.

**Fix.** It writes a doubt, once. A node that sees a new doubt compares etcd with the store, or needs a voucher from one that has. Only a comparison orders a recovery.

**Tests.** `a_node_that_lacks_its_mark_and_the_store_stops_no_node_that_has_the_store`. The test of M10 now expects the other node to be unconfirmed, and not rebuilding. Both are 503.
