# DB2: every rebuild undid the dismissal of a damaged recording

**Who found it.** The tester of the catalog's fixes. The fix for KB10 had caused it.

**How it showed.** A recording lacked a chunk and was dismissed. After `cluster down` and `cluster up`, every search that fitted it was incomplete again.

**Cause.** Only etcd knew of the dismissal.

**Fix.** A dismissal first writes the empty object `labels/UPLOAD/dismissed`, which a rebuild sees in a listing that it makes anyway. Nodes of 0.4.0 ignore that name, and remove it only with the whole claim.
The round of cleaning that finds the claim whole removes the object, so later damage is awaited again. Rebuilds still name a dismissed claim among their problems.

**Cost.** One write for each dismissal, and a new kind of object in the store.

**What is left.** A damaged recording that is left out cannot be deleted. If its owner repairs it by a new upload, the dismissal stands until the next round of cleaning.

**Test.** `a_dismissal_outlasts_a_recovery_and_ends_with_the_repair`, in the catalog's `unentered.rs`.
