# B2. Past its user's audit budget, a recorder saved nothing

**Found by** the tester of the operator's tools, in the second pass.

**How it showed.** No length was saved, and under retention the live run expired. Changes by name failed too.

**Cause.** Recorders, and the look-up of names, first call `GET /v1/session`, which such a user was refused.

**Fix.** It is served, and only counted.

**Tests.** The test of the budget in `cluster_queries/audit.rs` now demands that. It had used that route as its example of a refusal, and uses another.
