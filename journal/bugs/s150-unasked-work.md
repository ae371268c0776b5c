# S150. Following was in no share, and a link behind a query filled its user's

**How it showed.** Found by reading, and then in the tests below. Following a run took no place in any share, ran on the node's own account, and went on after its token was revoked. A link that followed a query
or an upload took a place of its user's, whose next query could then be `busy`.

**Cause.** A user had one share, so work that nobody asked for was either free or stood in the way of work that somebody waited for.

**Fix.** Each user has a second share of the same size, for following and for links that follow a query or an upload. Following runs on its uploader's account, and stops when that token is revoked or the run deleted.

**Tests.** In `app/cli/tests/cluster_queries/shares.rs`: `following_a_run_has_a_share_of_its_own_and_ends_with_its_token` and `a_link_behind_a_query_does_not_make_its_users_next_query_busy`. Both failed before.

**Cost.** Each length that is followed takes a lease and two small writes in etcd. One user follows or links four cold runs at once, where a cluster has places for six. In etcd such a share is negative,
so that a node of an earlier release can end the job; that node counts it among the user's jobs, and takes its size off their sum, so it may admit that user more than a share.
