# AE1. The ledger brought back a token that `token revoke --user` had missed

**Found by** the tester of the fix of K5.

**How it showed.** Straight after a restore, `--user` succeeded and named only the backup's token. A later one then came back, and worked. A cancelled query showed as running for that second.

**Cause.** The fix of K5 entered the ledger while nodes already answered from the restored etcd.

**Fix.** `restore` and `backup --accept-loss` order a recovery of an emptied etcd, so nothing is answered until the ledger is entered. The list of tokens reads etcd's standing afresh, as other lists do.
A token can still come later, from the disk of a node that was away. It then comes back revoked if a token of the same user or issuer has been revoked since it was issued.

**Cost.** Requests get 503 during a restore, and for some seconds after it. That last rule compares two nodes' clocks, and may revoke a token that nobody meant.

**Tests.** `nobody_gains_or_loses_access_in_any_order_of_a_restores_steps` demands a later token in the first list. `a_token_that_a_revocation_of_its_user_has_missed_comes_back_revoked`.
The first had also failed once in the whole suite, with `restore` refused. Its etcd was emptied by a list and then a deletion, and the likely cause is that a node opened the ledger in between. Those keys now go by their prefixes.
