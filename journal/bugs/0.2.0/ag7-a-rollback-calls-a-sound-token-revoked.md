# AG7. A request that was under way at a rollback got 401 for a sound token

**Found by** the second tester of the histories.

**How it showed.** New requests got 503, and the open one was told that its token was unknown.

**Cause.** The repeated check of a request's rights believed whatever etcd said.

**Fix.** A refusal counts only if it is repeated after etcd has been found current. Otherwise the request ends with 503.

**Cost.** A revoked token's streams end two reads of etcd later.

**Test.** `no_query_is_adopted_and_no_token_is_called_unknown_during_a_recovery`.
