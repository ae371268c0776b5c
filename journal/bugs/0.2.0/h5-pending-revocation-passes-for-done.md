# H5. A pending revocation passed for done

**Found by** the tester of the fixes to the store and access.

**How it showed.** With the store away, `token revoke` of 0.2.0 exited with 0, and the page's *Sign out* said nothing. After a rollback of etcd the token worked.

**Cause.** The fix of M8 said "pending" with 202, and most clients take any 2xx for done. The page also dropped every error of a sign-out.

**Fix.** A pending revocation still takes effect at once, but its reply is 503, which every client repeats. Only a client that sends `Prefer: respond-async` gets 202, as this release's commands do.
The page forgets the token after its first try, says that the end is unconfirmed, and repeats until it is confirmed.

**Cost.** While the store is away, `token revoke --user` of 0.2.0 ends one token and then fails, with an error that says to revoke the others by their IDs. This release's command ends them all.
No reply can make the old command both go on and fail.

**Tests.** `a_revoked_token_stays_revoked_after_a_rollback_and_an_old_backup` now also sends the plain request. The page's first test in `sign-on.spec.ts` signs out against a 503.
