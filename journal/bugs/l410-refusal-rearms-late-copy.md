# L410. A refused deletion let a late copy take a newer upload

**How it showed.** A tester of the fix of [L7](l7-late-delete.md) found it, on the running system. A `DELETE` that named no claim was delayed, and its repeat was answered. The run was uploaded again.
A new `DELETE` of that was refused, since a query ran on it. Then the first copy arrived, and deleted the new upload.

**Cause.** A request that might be late could still change the claim and version that its note had found. That relied on each request using its version up, which a refused one does not, and its note replaced the older one.

**Fix.** Two rules make every late copy harmless, whatever became of the other requests:

1. No such request is answered before it has its note ([S411](s411-refusal-left-no-note.md)).
2. A request that may be late changes nothing.

So a request changes a claim only if it chose that claim and version before any copy of it was answered. A note no longer says what was found.

**Test.** `repeats.rs` `nor_does_it_act_for_a_newer_request_that_was_refused`.

**Cost.** A client whose change was refused, and who tries it again on another connection that was open then, gets 503 and must open a new one.
