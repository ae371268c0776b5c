# K53. `upload --spool` gives up after a minute

**Found by** a campaign.

**How it showed.** In an outage of 89 s it failed, and kept its spool. P229 promises five minutes.

**Cause.** The sender of a spool had the patience of an ordinary request.

**Fix.** It has that of an upload.

The same list has a reply of Redis that took 3.1 s, once, among machines that were slowed on purpose. No trace of it is left, and it has not come again.

**Still open.** On a paused clock, against a node that accepts connections and never answers, `send_all` returns in under 280 s. Why has not been examined.
