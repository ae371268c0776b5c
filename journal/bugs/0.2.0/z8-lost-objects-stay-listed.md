# The objects of a placement group that was given up stayed listed

**Found by** a model that read the cure of [Z8](z8-lost-group-stops-all-uploads.md), and confirmed by the test below.

**How it showed.** After `accept-loss`, the bucket listed objects whose reads gave 404. By its code, a read of the audit log fails as `unavailable` at such an object. We did not run that.
A rebuild passes over a round of the ledger that it cannot read.

**Cause.** The bucket's index is in another pool, and nothing told it of the loss.

**Fix.** `accept-loss` ends with Ceph's own `bucket check --check-objects --fix`, which drops the entries of objects that do not exist. A run that is cut short is finished by the next.
Deleting each lost name through a gateway was rejected, since it could strike an object that has just been uploaded again.

**Cost.** The command looks for every object of the bucket. We did not time that on a large store, or try it beside writes.

**Left.** `mark_unfound_lost` also deletes objects behind the index's back. That has no fix and no test. The same check would wait there for the unfound objects of other groups.

**Test.** `just_the_objects_of_groups_that_were_given_up_leave_the_listing` failed before.
