# W511. A rebuild still renamed a claim that 0.1.0 had saved

**How it showed.** The author of the fix of [W432](w432-a-rebuild-renamed-a-claim.md) found it, by reading.

**Cause.** Such a label has no version, so it passed for a new name, which must not be the start of an ID.

**Fix.** A folder that has a manifest when a rebuild finds it may have been acknowledged. Its name gives way only to another claim's.

**Test.** `claims.rs` `so_does_one_whose_label_has_no_version`.

**What it broke at first.** A tester of this fix found that a claim whose label was lost too got the empty name. It gets a suffix again (`a_claim_whose_label_is_lost_gets_a_name_from_a_rebuild`).

**Cost.** Three more requests to the store for each folder that etcd has lost, one of them for Q510. An upload that is cut off by that loss just before its acknowledgement may keep a name that begins an ID.
