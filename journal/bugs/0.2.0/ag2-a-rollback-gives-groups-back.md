# AG2. A rollback of etcd gave a session its removed groups back

**Found by** the second tester of the histories.

**How it showed.** A user who had left the administrators' group read a private recording after a rollback, and issued an administrator's token.

**Cause.** Only etcd had the change. And a node remembered that it had rechecked the session, but not what the provider had said.

**Fix.** The ledger keeps each loss of a group. A node's memory of a recheck holds only for the groups that the token had then.

**Cost.** A new kind of entry in the ledger, and a new field in a token's record.

**Test.** `a_rollback_gives_no_session_its_groups_back_and_hides_none_from_a_revocation`.
