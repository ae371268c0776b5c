# S408. Signing on many times put a query beyond a revocation

**How it showed.** A tester of the fix of [W406](w406-ended-sessions-pushed-out-a-live-one.md) found it, on the running system. It was older than that fix.
A user asked a query and signed on 16 more times. The asking token was then in no list, and revoking all the others left the query running.
With one sign-on just after a revocation, the user could also remove the revoked token before the query's coordinator had seen it.

**Cause.** A sign-on forgets a user's oldest sessions, and only a token's own entry could stop its work.

**Fix.** A sign-on forgets no token that an administrator has revoked. Work whose token is forgotten is stopped when any token of its user is revoked after the work began.

**Test.** `no_number_of_sign_ons_puts_work_beyond_a_revocation`.

**Cost.** A revoked entry has one more field, its time, and stays until it is among the long expired. Revoking one token can stop a query of the same user that was asked with another, forgotten one.
The two times come from two nodes' clocks, so a revocation that is closer to the query's start than they differ may have to be repeated.
