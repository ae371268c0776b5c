# DC5. A leaver's lost token worked again after `token revoke --user`

**Found by** the tester of the fixes to answers and access, a model. The fix of BA7 had caused it.

**How it showed.** etcd had lost one of a leaver's tokens while `revoke --user` succeeded. The token came back valid if the command was that of 0.4.0, or if `revoke --issued-by` followed.

**Cause.** A revocation that did not say what it meant was taken to mean one token, and each revocation overwrote what the last had meant.

**Fix.** An entry keeps all that its revocations have meant. One that does not say, because an earlier command, an earlier node or a rebuild wrote it, covers both its user and its issuer.
The present command says `all_of=nobody` for a single token. Another program's request with no parameter covers the token's user.

**Cost.** Where the meaning is unknown, a lost token can come back revoked though nobody meant that, as in 0.4.0.
A program that revokes an issuer's tokens one by one must still say `all_of=issuer`: its requests look the same as the single revocation of BA7.

**Test.** The last three cases of `a_lost_token_comes_back_revoked_only_if_a_revocation_has_meant_it`.
