# W15. A late beginning of an upload undid a later label

**How it showed.** Failover leaves a copy of `POST /v1/uploads` on its way. The upload is saved, its owner changes one of the labels that it was given, and then
the copy arrives. The label had its first value again.

**Cause.** Beginning an upload of a saved claim gave that claim the request's labels at once, and the request names no version.

**Fix.** Beginning changes no label. An upload whose labels would change the claim gets a folder of its own, as a streamed second copy does. Its manifest merges it into
the claim, labels included, and that happens once. It is told of the claim's sound chunks, so it sends only the others. A late copy leaves an empty upload, which is abandoned.

**Tests.** `identity.rs` `a_late_beginning_of_an_upload_undoes_no_later_label`.

**Cost.** Such an upload counts against the user's quota while it is open, and leaves a tombstone.

**Other ways.** Keeping the labels aside in the claim's folder would let a late copy replace those of an upload that is under way.
