# S154. Revoking a token cancelled queries that nobody had asked to cancel

**How it showed.** Since a revoked token's work stops, its queries ended as `cancelled`. But a query is promised to be cancelled only on request, and a client takes that state as somebody's wish.

**Fix.** They end as `failed`, with `forbidden` and a message that says why. That is an explicit error, so a saved query still ends as promised, and its work still stops. A query whose `end` has been sent is still `done`.
Expiry and signing out stop nothing.

**Tests.** `app/cli/tests/cluster_queries/stored_answers.rs` `revoking_a_token_ends_its_queries_and_no_others`, which now asks for that state and failed before. `cluster/node/src/tokens.rs` `only_a_revocation_stops_the_work_of_a_token`.

**Cost.** Such queries count in the metric of failed ones. A new code was not used, since nodes of 0.1.0 could not read the saved query.
