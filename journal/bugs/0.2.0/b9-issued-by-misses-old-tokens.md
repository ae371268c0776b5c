# B9. `--issued-by` silently missed the tokens of 0.1.0

**Found by** the tester of the operator's tools, in the second pass.

**How it showed.** An administrator's old token still worked after the steps for somebody who leaves, which all succeeded.

**Cause.** 0.1.0 recorded no issuer, and "unknown" was taken for "not hers".

**Fix.** The command does what it can, and then fails with the IDs of all such tokens that still work. Revoking them too would stop other people's recorders.

**Cost.** The operator must revoke those by hand.

**Tests.** `a_working_token_with_no_recorded_issuer_is_named`.
