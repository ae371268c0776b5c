# K29 and K42. Scouts began again under a new planner or coordinator, and raced another's replays

**Known** as [Q640](../q640-scouts-begin-again.md) and [Q641](../q641-a-race-demotes-its-query.md), which say how they showed.

**Cause.** Only the planner had the frontier and the findings. And a worker's report did not say whose a replay was, so a new planner took any for the query's own.

**Fix.** The planner sends a *waypoint* to three workers whenever the scouts have moved. They keep it as they keep a bookmark, and report it to whoever next plans the query.
A task's report names its query. Sending a waypoint only every 1.5 s would lose half of a query of 3 s.

**Cost.** Orders and reports have new fields.

**Files came later.** At first no waypoint was made while the frontier or a finding was a file, which on a real node means over 64 KiB. Now it names those files, and goes to their workers too, which keep them for as long as it lasts.
That is 13 s after the query's end. `scouts_go_on_from_where_they_were_when_their_query_is_taken_over` shows it, and was expected to fail.

A worker also used to report a waypoint only for a second, which a starved planner could miss. Now it does so until the planner has heard it.

**Left.** Such a file has one copy. If its own worker is lost, the scouts begin again.

**Tests.** `scouts_go_on_after_a_takeover_if_their_frontier_fits_in_a_message`, `scouts_go_on_from_where_they_were_when_planner_and_coordinator_are_lost_together`, and
`a_scouting_query_that_loses_its_planner_is_not_demoted_for_anothers_replays`, which was expected to fail.
