# K29 and K42. Scouts began again under a new planner or coordinator, and raced another's replays

**Known** as [Q640](../q640-scouts-begin-again.md) and [Q641](../q641-a-race-demotes-its-query.md), which say how they showed.

**Cause.** Only the planner had the frontier and the findings. And a worker's report did not say whose a replay was, so a new planner took any for the query's own.

**Fix.** The planner sends a *waypoint* to three workers whenever the scouts have moved. They keep it as they keep a bookmark, and report it to whoever next plans the query.
A task's report names its query. Sending a waypoint only every 1.5 s would lose half of a query of 3 s.

**Cost.** Orders and reports have new fields.

**Left.** A waypoint travels in messages. None is made while the frontier or a finding is a file, which on a real node means over 64 KiB, or once they take 128 KiB together. A successor then goes on from the last that was made.
The old test's simulation makes a file of anything over 64 bytes, so it shows that case, and is still expected to fail: `scouts_go_on_from_where_they_were_when_their_query_is_taken_over`.

**Tests.** `scouts_go_on_after_a_takeover_if_their_frontier_fits_in_a_message`, `scouts_go_on_from_where_they_were_when_planner_and_coordinator_are_lost_together`, and
`a_scouting_query_that_loses_its_planner_is_not_demoted_for_anothers_replays`, which was expected to fail.
