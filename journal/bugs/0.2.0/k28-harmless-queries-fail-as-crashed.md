# K28. Harmless queries fail as `crashed`

It was a known issue. [A rest before the last two runs](../../resting-before-blame.md) mended it in 0.4.0. What follows is how it stood in 0.3.0, when we had found no sound fix.

**Cause.** If nodes die sooner than a task can end, a query makes no progress while its coordinators die. That is just what a query that kills them looks like.

| weighed | why not |
|---|---|
| pardon a query if nodes go on dying while it rests | Two guilty queries would pardon each other, and kill nodes for ever |
| allow more deaths | A guilty query would take as many more nodes with it |

**Test.** `a_harmless_query_is_not_blamed_for_nodes_that_die_sooner_than_its_tasks_end`, which is expected to fail.

**A way that might be sound, not built.** At the sixth death, the next coordinator holds the query without running it, for twice the stall timeout. If it dies meanwhile, the deaths are forgiven. If it lives, it runs the query, and two such deaths fail it.
Another guilty query seldom kills that one resting node, so two would not pardon each other for ever. But a guilty query would stop two more nodes, where the threat model says six.
And `a_query_that_only_ever_loses_coordinators_fails` kills a harmless query's coordinators from outside and demands `crashed`, so any fix must replace that test by one whose query is really guilty.
