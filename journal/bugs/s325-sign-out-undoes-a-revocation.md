# S325. Signing out could undo a revocation's effect on queries

**How it showed.** Found by looking for more of [S152](s152-over-the-audit-budget.md)'s kind. A sign-out read its token, an administrator revoked it, and the sign-out then wrote it as only signed out. The token stayed refused, but its queries ran on.

**Fix.** A sign-out writes only if the token is as it read it.

**Test.** `cluster/node/src/tokens.rs` `a_sign_out_that_is_held_up_at_any_step_undoes_no_revocation`, which failed before.

**Cost.** None.
