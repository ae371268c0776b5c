# S490. A query that was left to its user read another user's private recording

**How it showed.** A tester of the fix of [S450](s450-an-upload-takes-an-answer.md), which caused it, found it on the running system. Bob asked a query as Ann's reader, and she deleted her claim.
Another claim on the run was private, yet his query's `page` and `events` gave him its messages. An answer that was on demand or lost was replayed for him.

**Cause.** The check let the user into every route below the query, and those routes asked only whether the recording had any claim.

**Fix.** The check now says whether the token may read the recording, or only what is saved of the query. In the second case, admission refuses every route as `unknown_recording` but six that it lists, so a new route is safe.
Of those, `results` and `ranges` are handed the request's right to the recording, which is renewed twice a second. Without it they take the recording for deleted:
no read on demand begins or goes on, no lost answer is repaired, and an ended query is divided by its answer. A running query is not touched.

**Test.** `cluster_queries/access.rs` `a_query_that_is_left_to_its_user_reads_nothing_of_anothers_claim`, which failed before.

**Cost.** A view, or a read on demand, that is under way when its recording is deleted now ends within three seconds, unless it is an administrator's. It used to go on until it missed a chunk.
