# BA1. The revoked first token worked again after a blackout

**Found by** the tester of histories while etcd is lost.

**How it showed.** From when etcd and a node were back until the store was, the revoked token of the first administrator got 200 from `/v1/cluster`, `/v1/cluster/load` and `/metrics`.

**Cause.** That token is in the nodes' settings, so an empty etcd makes it look valid. When the store did not say whether it was revoked, `confirm_token` let it in as an exception.

Reading showed a second way. A node trusts its copy of the tokens for two seconds. A copy that it had read during a rebuild, before the revocations were back, still counted once the rebuild had ended, and then on every route.

**Fix.** The exception is gone: a node that cannot tell refuses. Keeping the revocation on each node's disk would not do, since a node that was down or is new has never seen it.
A copy of the tokens now counts only in the era that the node believed as it read.

**Cost.** While etcd is in doubt and the store is away too, nobody gets a node's metrics or its list of nodes. `contrail cluster status`, `/readyz` and the logs need no token, and still work.
Two tests used the exception to learn that a node without the store had joined. They now ask etcd.

**Tests.** `the_revoked_first_token_opens_nothing_while_etcd_is_empty_and_the_store_is_away` and `tokens_that_a_node_has_read_before_a_rebuild_ended_let_nobody_in_afterwards`.
