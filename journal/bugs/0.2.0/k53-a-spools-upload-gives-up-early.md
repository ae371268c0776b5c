# K53. `upload --spool` gives up after a minute

**Found by** a campaign.

**How it showed.** In an outage of 89 s it failed, and kept its spool. P229 promises five minutes.

**Cause.** The sender of a spool had the patience of an ordinary request.

**Fix.** It has that of an upload.

The same list has a reply of Redis that took 3.1 s, once, among machines that were slowed on purpose. No trace of it is left, and it has not come again.

**Test.** `a_leftover_waits_out_an_outage_of_nearly_five_minutes`, on a paused clock. It came after the fix, and was not seen to fail.
