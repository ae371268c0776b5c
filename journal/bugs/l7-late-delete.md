# L7. A late DELETE took a new upload

**How it showed.** The copy of a `DELETE` that failover left behind arrived after the run had been uploaded again, and deleted that.

**Cause.** The request named an ID and a name, and the new claim had both.

**Fix.** The API shows each claim's folder as `claim`, and its label's `version`. The client first asks which claim is meant, and sends both with every change.
Another version changes nothing, and the client then looks again.

A change that has nothing to do still uses its version up, and so does a new upload of the claim. So a request that its sender gave up for lost cannot undo
either.

**Tests.** `identity.rs` `a_late_request_reaches_no_newer_claim_and_undoes_no_later_change`; `greedy_users.rs`
`a_late_deletion_takes_no_new_upload`.

**Cost.** One more request for each change, which a node of 0.1.0 does not know.

**Still open.** A request with only an ID or a name still works, and means the claim that fits
when it arrives: no server can tell a late one from a new one.
Only refusing all such requests would mend it, which would break the clients that send them. `identity.rs` `a_late_deletion_that_names_no_claim_takes_no_newer_upload` is expected to fail.
