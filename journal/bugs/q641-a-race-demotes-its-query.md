# Q641. A race demotes its query, even for another's replays

**[Mended later](0.2.0/k29-scouts-begin-again.md).** It was found by [tracing the simulated burst](../cold-burst.md#the-tail-traced-in-the-simulation), at `159b0ff1`.

**How it shows.** A scouting query under `index` lost its planner after 6 s. It became `bulk`, and then got five core-seconds in 35 s. At full size, a forward query that raced for the same reason took 56 s.

**Cause.** A new planner cannot tell whose replays the workers are running, so every inherited query that they overlap races them. A racing query has the size and the class of its summaries,
and its scouts sink with it. A race never ends for want of idle cores, and `bulk` is for good.

**Test.** `scouts.rs` `a_scouting_query_that_loses_its_planner_is_not_demoted_for_anothers_replays`.

**Attempts that failed.** Three are in that entry. Each helped moving flows, and left more of the other queries over a minute.
