# O40. One user's flood had the bursts of all others refused

**How it showed.** Found by reading the fix of [O1](o1-refusing-costs-as-much-as-accepting.md). While one user kept sending slow submissions, all but four of another's fifty were `busy`,
though the cluster was idle.

**Cause.** Any refusal cut the door's queue short for everybody.

**Fix.** While only one user is being refused, the queue is short only for that user. A second one makes it short for all, as before.

**Test.** `door.rs` `one_users_flood_does_not_refuse_the_burst_of_another`.

**Cost.** None with one user. With two, the second may fill the long queue once.
