# Q640. Scouts begin again under a new planner or coordinator

**[Mostly mended later](0.2.0/k29-scouts-begin-again.md).** It was found by [tracing the simulated burst](../cold-burst.md#the-tail-traced-in-the-simulation), at `159b0ff1`.

**How it shows.** A flow that keeps moving had crossed a quarter of its run for 186 core-seconds when a node was killed. It then stood at zero again. Under a fault every 30 s such a flow may never end.

**Cause.** Only the planner's `Expedition` names the frontier and the findings, and it belongs to one attempt. Summaries outlive a planner, and blocks have bookmarks, but scouts have neither.

**Test.** `scouts.rs` `scouts_go_on_from_where_they_were_when_their_query_is_taken_over`.

**A fix** would leave the position and the findings with a few workers, as a bookmark does.
