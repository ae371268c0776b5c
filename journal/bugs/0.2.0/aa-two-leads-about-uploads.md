# AA. An unseen open upload, and a manifest that passes for another claim's

**Found by** the tester of the histories.

**How it showed.** An upload was refused below its user's quota. By reading, the repeated manifest of a deleted claim was acknowledged under the name of another.

**Cause.** The first request of a streamed upload had no key, so each try began an upload. And any unknown upload was taken to have been merged.

**Fix.** It has a random key. A deleted claim stays unknown.

**Test.** `the_manifest_of_a_deleted_claim_is_not_acknowledged_as_another`. The key has none of its own.
