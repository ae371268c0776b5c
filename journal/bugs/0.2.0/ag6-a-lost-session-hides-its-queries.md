# AG6 (first row). The queries of a session that etcd had lost could not be stopped

**Found by** the second tester of the histories.

**How it showed.** `token revoke --user` found no token, and the user's query ran on.

**Cause.** The ledger kept her query, but not her session.

**Fix.** It keeps sessions too. A lost one comes back signed out, since the provider can no longer be asked about it, and can then be revoked.

**Cost.** One entry in the ledger for each sign-on.

**Test.** `a_rollback_gives_no_session_its_groups_back_and_hides_none_from_a_revocation`.
