# W15. A late beginning of an upload undoes a later label (open)

**How it shows.** Failover leaves a copy of `POST /v1/uploads` on its way. The upload is saved, its owner changes one of the labels that it was given, and then
the copy arrives. The label has its first value again. Names, holds, readers and the recording are not affected.

**Cause.** Beginning an upload of a saved claim gives that claim the request's labels at once, and the request names no version.

**Tests.** `identity.rs` `a_late_beginning_of_an_upload_undoes_no_later_label`, which is expected to fail.

**Left to try.** Keep the labels aside in the folder, within the user's quota, and apply them only when a manifest is acknowledged.
