# BA6. After a rebuild, one lost key made a revoked token work again

**Found by** the tester of histories while etcd is lost.

**How it showed.** A token was revoked, and etcd was later rebuilt. When the running etcd then lost the key of the revocation, and a node started, the token read recordings again.

**Cause.** A rebuild entered each token as it had been issued, so one separate key was all that said that it was revoked. The first administrator's token had the same weakness with no rebuild: it is valid unless a key says otherwise, and only one did.

**Fix.** A rebuild, and every comparison of the ledger's tokens with etcd, writes the revocations into the tokens' own entries. If the revocation's key is lost, the entry refuses the token. If the entry is lost, the token is unknown until it comes back with its revocation.
A revocation of the first token gets both keys at once.

**Cost.** A rebuild writes each revoked token twice. If a running etcd loses both keys of the first token, a node that starts afterwards accepts it until the next rebuild.

**Test.** `no_single_lost_key_brings_a_revoked_token_back_before_or_after_a_rebuild`.
