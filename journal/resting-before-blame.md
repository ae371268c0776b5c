# A query rests before it is blamed for its coordinators' deaths

**The problem.** A query failed as `crashed` once six coordinators had died with no progress between them. If nodes die for other reasons sooner than a task can end,
that happens to harmless queries too ([K28](bugs/0.2.0/k28-harmless-queries-fail-as-crashed.md)). We knew it from an open-bug test, and from a fault test that demanded this very failure.

**What any fix must accept.** The threat model promises that a guilty query stops at most six coordinators. Nobody can tell why a node died while it ran a query.
So a query that makes no progress gets six runs that end in a death, whether it is guilty or not. All that we can choose is *when* it spends them.

**The decision.** After four deaths, a new coordinator holds the query for half the stall timeout (10 s) before it runs it. After five, it does so for twice the stall timeout (40 s).
The record says `is_resting` meanwhile, and the coordinator clears that in etcd before it begins. A coordinator that dies while it rests is not counted, and forgives nothing.

The options were weighed by reasoning, and only the last was built.

| option | verdict |
|---|---|
| A death during a rest forgives the earlier deaths | A second guilty query, or any unrelated failure, gives a guilty query six more nodes. The bound would be only likely. |
| Rest for a multiple of the earlier attempts' lifetimes | It needs each lifetime, which a dead node cannot report, so it takes regular writes or the clocks of two machines. Without a cap, a query that kills after ten minutes rests for hours. With a cap, it gains only a shorter wait in a brief storm. |
| Rest from the third death on | Only the last rest decides whether the query fails, so a third rest mostly adds delay. |
| Count a node's uptime as its rest | It costs nothing on stable nodes, but says nothing about a cause that began a moment ago. |
| **Rest 10 s and then 40 s, and forgive nothing** | The bound stays exact, and the record gains one flag, which old records lack and need not have. |

**Details that matter.**

- A node has one slot for a suspect query. A resting query takes it only after its rest, or a hundred unlucky queries would rest one after another.
- A machine that has just died may still be a member, so a takeover can count one death too few. The coordinator therefore counts again after its rest, and rests longer or lets go.
- A query whose answer is owed is never given up, so it never rests.

**What it costs.** Nothing until four coordinators in a row have died with no progress. With a failure every 30 s, a query that gets further in 30 s never rests.
A guilty query fails 50 s later than before. A harmless one that has seen four or five deaths waits 10 s or 40 s after the nodes have calmed down, and again after each handover until it gets further.

**What remains.** If nodes sometimes outlive the rest of 40 s and still die before the query gets further, it fails as before. By the argument above, a longer rest would only move that limit. The known issues say so.

**Tests.** `a_query_that_only_ever_loses_coordinators_fails` is gone, since it killed a harmless query's coordinators and demanded `crashed`, which is the bug.
`a_query_that_kills_every_coordinator_that_runs_it_fails` has all its assertions, but kills a coordinator only when the query runs there.
`a_harmless_query_outlasts_any_number_of_coordinators_that_die_at_once` kills as the old test did, twelve times, and demands the answer.
In `failures.rs`, `a_harmless_query_is_not_blamed_for_nodes_that_die_sooner_than_its_tasks_end` is now an ordinary test. Its old model had no time in it, and so described a guilty query just as well. The new one gives each node a lifetime.
