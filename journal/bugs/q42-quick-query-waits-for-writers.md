# Q42. A quick query waited for the large ones that held the writers' pool

**How it showed.** Found by reading the fix of [S15](s15-answers-on-their-way-to-the-store.md). On a node of 4 GiB, five long queries of one user, or ten of five users,
held up every further answer of over 128 KiB until one of them ended. After 300 waits the query failed as `store_failed`, though the store was sound.

**Cause.** A writer keeps its place for as long as its query runs, and the pool knew no classes. A wait for it counted as a failure of the store.

**Fix.** The last two places are kept for the classes `lookup` and `interactive`, which have a share of their own there (`queries/writer_memory.rs`).
A query that finds no place still moves to another node after 30 s, but that no longer adds up to a failure.
A query that had failed also kept its place while it lingered, so every sixth query in a full store waited ten seconds. It now gives that back at once.

**Test.** `writer_memory.rs` `large_queries_leave_room_for_the_answer_of_a_quick_one`. None shows the 300 waits, which take hours, or the ten seconds.

**Cost.** A node of 4 GiB writes eight answers of the later classes at once, and not ten. A query that proves expensive only after it has taken a kept place keeps that.
