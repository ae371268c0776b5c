# Q41. A query that advanced without writing rows was blamed

**How it showed.** Found by reading the fix of [Q12](q12-late-poison.md). A query wrote some rows, and then replayed for long without another.
Six lost coordinators ended it as `crashed`, however far each had come beyond the one before.

**Cause.** An attempt was compared with the mark plus a step, count by count, and the answer's bytes came first. While those were short of a step, nothing else counted.

**Fix.** An attempt that has passed the mark is forgiven for a step in any of the three counts. No count of the mark ever falls, so no step is forgiven twice.

**Test.** `failures.rs` `a_query_that_advances_without_writing_rows_is_not_blamed`.

**Cost.** None.
