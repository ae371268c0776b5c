# S491. A sign-on beside a revocation deleted it

**How it showed.** A tester of the fix of [S408](s408-sign-ons-outrun-a-revocation.md) found it, on the running system. An administrator revoked the oldest of a user's 16 sessions a few milliseconds after the user began to sign on again.
The revocation was acknowledged, the token was in no list, and its query went on.

**Cause.** A sign-on chose what to forget from a copy of the table, and deleted those entries with no condition.

**Fix.** Each deletion holds only if its entry has not changed since the copy. The new token is issued either way, so nothing is tried again.

**Test.** `nor_does_a_sign_on_that_would_forget_the_token` in `tokens.rs`, which holds the sign-on up at each of its steps, and failed before.

**Cost.** A session that is signed out at that very moment stays listed until a later sign-on.
