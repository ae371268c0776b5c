# S152. A user over the audit budget could not remove a reader

**How it showed.** Found by reading the fix of [S1](s1-audit-log-fills-the-store.md). Such a user could neither take a reader's right away, nor hold a recording that was about to expire, nor release one to delete it.

**Fix.** Such a user may change names, labels and holds, which is logged as a count, and may remove readers. A removal is logged in full, since it cannot be repeated. Adding a reader is still refused.

**Test.** `app/cli/tests/cluster_queries/audit.rs` `a_flood_of_requests_takes_only_its_users_part_of_the_store`, whose new part failed before.

**What the fix broke.** It compared the readers before it wrote, and pinned no version. Of 16 removals at once, each of all readers but another one, eight passed: each put a reader back, and was logged in full.
Repeated, that passes the budget without end. The catalog now shows the check the very label that it replaces. The same test has that race, and failed before.

That fix broke something too. A slow etcd may apply one copy of a write and answer another, and the check was then shown the request's own label. So a real removal was logged as a count, without its readers.
A folder now has a random mark by which a change knows its own write. That costs a field, which 0.1.0 ignores, and a read after each conflict.
`cluster/catalog/tests/catalog/claims.rs` `a_change_of_readers_is_not_checked_against_its_own_write` failed before.

**Not a bug.** Nothing expires audit entries. The budget bounds each user's, honest work stays far below it, and a log that dropped entries by itself would allow reads with no trace. Removing them is the operator's choice.
