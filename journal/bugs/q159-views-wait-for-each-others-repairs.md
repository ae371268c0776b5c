# Q159. Two users' views could wait for each other

**How it showed.** Found by reading, and then in the test below. It came with the fix of [S7](s7-loads-are-uncharged.md). Two users each viewed a lost answer of the other's, about one of the heaviest recordings.
A repair did not begin until a view ended, which it does after 30 minutes at the latest.

**Cause.** A view held its recording on the viewer's account while it waited for rows. The repair of a lost answer opens the recording on the account of the query's owner, and waits for room.
A user who holds one of the heaviest recordings has no room for another on that node.

**Fix.** No request holds a recording while it waits for a job. A view opens it to be admitted, closes it, and opens it again whenever it has something to read. `Engine::inspect` takes an ID and opens the recording
only to plan, as a query does. An explanation keeps only the ID too.

**Test.** `app/cli/tests/cluster_queries/heavy_recordings.rs` `two_users_may_view_each_others_answers_while_both_are_repaired`. Before the fix, the second repair began only when the first view's client gave up, after five minutes.

**Cost.** A view opens its recording two to five times. That is a look-up, unless other recordings have pushed it out meanwhile. Then the view waits for room and loads it again, and keeps its place among the views.
