# Q210. A store that stalled for everybody moved each query three times

**How it showed.** The page's test of running queries failed now and then (see also [W211](w211-no-epochs.md)). It pauses the gateways, and the nodes' logs then show the same each time:
about six seconds later the coordinator lets go, its successor does so a second after it has begun, and the third after two. Only the fourth keeps the query. The test failed if it looked during one of those changes.

**Cause.** A coordinator that had lost the store gave its query up, so that a healthy node might take it, without asking whether there was one. An idle node does not even know that the store is away.
For the same reason a reader's node took the query from a coordinator that said that it was degraded. Each change threw away the passes and the text so far, of a link too,
and a successor that lacked anything in its caches could not even begin. It also used up the three tries that are meant for a node which really is cut off.

**Fix.** A node that coordinates and has lost the store asks three members, drawn anew each time, whether they reach it (`Health::may_others_reach`). They send a request of their own to find out.
It gives way only if one of them does, or none can be asked.

**Tests.** `half_alive.rs` `a_coordinator_keeps_its_query_while_no_node_has_the_store`, and for the other side `a_coordinator_that_alone_has_lost_the_store_gives_its_query_up`.
Both link their recording first. At first they did not, and then the query was refused if no summary had happened to be made on its coordinator, as when that node was slow for a moment.

**Cost.** A new call between nodes, `TryStore`. A node of 0.1.0 does not have it, and counts as one that cannot be asked. A node that alone has lost the store gives way later by that call and one request to the store.

**What remains.** An attempt still ends when one of its requests to the store has failed, after 25 s, and the next may be on another node.
If only a few nodes have the store, some draws miss them, and the coordinator gives way later: after 12 s when one of seven had it.

## Reapers without the store

**How it showed.** A query that nobody reads goes to one of the three reapers. If none of those had the store, it passed among them and never reached a sound node. By reading, nothing expired either while the first lacked the store.

**Fix.** A node that has lost the store or its peers keeps a key under `/contrail/unfit/`, and a fit node does not count such members when it works out its place (`Roster::place_for_duties`).
An unfit node keeps its plain place. So there is a reaper even if all are unfit, and never more than six. Nothing here makes a coordinator let go, so a stall for everybody moves no query.
Two nodes can now expire queries at once for long, so they break ties between users alike. The calendar needed no change: a step counts only time in which its writer saw no other step.

At first an unfit reaper only gave way to its stand-in, for 0.5 s. But a node that is merely busy gives way for as long, so on a loaded cluster chance chose among them, and each wrong choice cost 25 s.
A reaper without the store now waits 2 s more before it adopts, or until it has the store again.

**Tests.** `half_alive.rs` `a_query_that_nobody_reads_ends_though_no_reaper_has_the_store`; the peers' `fit_members_pass_those_that_are_unfit_for_as_long_as_they_are`.
For expiry, `half_alive.rs` `a_query_expires_though_the_first_reaper_has_no_store`, and `query_store_tests.rs` `reapers_that_expire_at_once_leave_as_many_queries_as_one_would` and `reapers_that_share_the_calendar_count_no_time_twice`.
No test holds the 2 s, as it would depend on the machine's speed. It was tried by hand, with every node made to count itself as slow.

**Cost.** The request for a node's place has three counts and not one. A node writes to etcd once when it becomes unfit, and once when it recovers. A node of 0.1.0 never says that it is unfit. While no node has the store, a query that nobody reads gets its next coordinator up to 2 s later.

**The other duties** need no such thing. Any node may take the cleaner's next turn, so one without the store wastes only a round. A length is followed by the node that has just saved it.
The witnesses are asked only by a node that lacks the store, and must keep their watches through an outage, so they go by the plain place ([S111](s111-default-reader-without-store.md)).
