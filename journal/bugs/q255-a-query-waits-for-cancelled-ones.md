# Q255. A query waited for later ones that were all cancelled

**How it showed.** In the simulation, on one core with room for a fiftieth of a run. A query came every 3 s, and was cancelled when the next came.
An earlier one, which takes 87 s alone and 175 s with no convoys, had not ended after 450 s.

**Cause.** The convoys of [Q18](q18-planner-cut-off-from-files.md). It waited a whole minute for each newcomer to catch up, and their replays counted against it.
So it sank below them, and had only the floor's pace from then on. Any reader of the recording could do that to another.

**Fix.** Once a job leaves while it still needs replays, no earlier job waits for company any more (`Planner::break_up_convoys`). That query now takes 113 s, and one of 23 s takes 26 s.

**Test.** `room.rs` `nobody_waits_for_a_stream_of_queries_to_catch_up`. Its first workload could not show this, since that query sinks even with no convoys.
It lives on as `nor_if_the_first_query_sinks_while_the_stream_flows`.

**Cost.** After one cancellation or takeover, the earlier queries of that series may repeat replays that they could have shared.

**What stays.** A query still waits for later ones that are not cancelled, and may sink meanwhile. One that has sunk, for whatever reason, has a tenth of its pace
while better ones keep coming ([Q250](q250-later-queries-keep-the-room.md)).

**Attempts that failed.** Not counting the stragglers' replays against the leader kept its level, but it still lost the minute: the query of 23 s took 79 s.
