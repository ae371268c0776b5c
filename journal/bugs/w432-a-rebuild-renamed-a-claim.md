# W432. A rebuild renamed a claim whose name begins an ID

**How it showed.** A tester of the operator's procedures found it, on the running system. A claim was named after the first digits of its recording's ID, and another user had the same run.
After the loss of etcd, about half of such claims came back as `NAME~4c64fbe9`.

**The cause.** A new name must not be the start of an ID. A rebuild held old names to that rule too, against IDs that came later or that it happened to enter first.

**The fix.** A label that has been saved, and so has a version, gives way only to another claim of the same name. Commands already list both recordings if a name also begins another's ID.
A claim that 0.1.0 saved has no version: that is [W511](w511-a-rebuild-renamed-an-old-claim.md).

**The test.** `a_name_stays_through_a_rebuild_though_an_id_begins_with_it` (`claims.rs`). **The cost.** None.
