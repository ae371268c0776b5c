# BA7. A token that etcd lost came back revoked

**Found by** the tester of histories while etcd is lost.

**How it showed.** A running etcd lost the key of a service's token. The token came back as revoked by an administrator, for good, though nobody had revoked it.

**Cause.** `token revoke --user` and `--issued-by` list the tokens and revoke each, so they pass over one that etcd has lost. To make up for that, a token that came back was revoked if any token of its user or issuer had been revoked since its issue. The nodes could not tell such a revocation from that of a single token, and guessed.

**Fix.** Those two commands now say so in each request, with `all_of=user` or `all_of=issuer`, and the revoked entry keeps that. Only such an entry decides about a token that comes back.
Comparing etcd with the ledger before every listing would need no new parameter, but a revocation must work without the store.

**Cost.** A command of 0.4.0, or a program that revokes a user's tokens one by one without the parameter, does not cover a token that etcd has lost at that moment. Two tests that revoked one token, and meant all, now say so.

**Test.** `a_lost_token_comes_back_revoked_only_if_a_revocation_has_meant_it`.
