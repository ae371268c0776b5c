# KB1. A damaged line of the ledger silently lost a token or a query

**Who found it.** The reviewer of 0.4.0, from reading (also as RV10). The tester of the metadata showed it on the real programs.

**How it showed.** One bit flipped in a token's line while etcd still had the token. After the next compaction and rebuild the token was unknown, and nothing had been logged or reported.

**Cause.** Every reader of the ledger skipped a line that it could not use, whether damaged or of a later release. Merges wrote back only what they had decoded, and a compaction did not notice that an object no longer held what its index said.
Nothing ever copied from etcd to the ledger after the migration, so a lost object was never made good either.

**Fix.**

- A line is an entry, an audit entry, unknown or damaged. Lines move as bytes. Merges keep unknown ones, and the recovery of a lost node's rounds keeps damaged ones too.
- The index has each object's hash. A second reading that differs, or fails, replaces what the index knew and stops that merge.
- Compaction leaves a damaged object alone. The first node goes through etcd's jobs and tokens and stores each that the ledger lacks (`ledger/mending.rs`). Then it copies the damaged lines to `ledger/damaged-NAME`, which nodes of 0.4.0 ignore.
- It does the same when an entry has gone with no tombstone, and every ten minutes. That covers an object that is deleted, or cut short between two lines.
- A rebuild names each damaged object among its problems.

A copy cannot undo a deletion or a revocation. A tombstone covers its subject, a token is copied as etcd has it, and revocations have objects of their own. Values without a sound checksum are left out: see [RV1](rv1-damaged-answer-empties-etcd-for-ever.md).

**What is left.** If etcd is emptied before any node has read the damage, the entry is lost, and the rebuild says so. It cannot tell if a whole object has gone in that time, or was cut exactly between two lines.
A node of 0.4.0 still drops damaged lines while it is the first node.

**Cost.** The first node reads all jobs from etcd when it takes up that duty, and every ten minutes.

**Tests.** `ledger_tests/damage.rs`: `what_the_store_damages_or_loses_is_stored_again_from_etcd`, `mending_undoes_no_revocation_and_no_expiry`, `a_damaged_line_outlasts_every_merge_and_a_rebuild_reports_it` and `merges_keep_the_kinds_and_fields_that_a_later_release_has_added`.
