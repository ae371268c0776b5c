# B1. A new answer expires at once on a busy cluster

**Mended.** It broke P17. The tester of the operator's tools found it.

**How it showed.** 300 users had asked 67 queries each. Another asked 100, and some of those were unknown 45 s later, with default settings and no fault.

**Cause.** Beyond `queries_kept`, the oldest queries of whoever had most went, however new they were. P17 keeps a query until that many more have ended.

**Fix.** None of the newest `queries_kept` goes. Among the older ones the rule is as before, so a flood still expires nobody else's. Ties go by age, and no longer by the users' names.

**Cost.** etcd can hold up to twice `queries_kept`.

**Test.** `no_query_expires_before_as_many_more_have_ended_as_are_kept`, which failed before the fix.
`a_flood_of_queries_expires_only_those_of_its_own_user` demanded the bug: with three kept, it expired a query after which two had ended. Its flood is one query longer, and its assertion is unchanged.
