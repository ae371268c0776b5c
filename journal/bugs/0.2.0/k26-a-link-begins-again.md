# K26. A link that lost its planner began its later stages again

**Known** from the project's own campaigns. [Lapsed leases](k26-a-lapsed-lease-ends-the-work.md) were mended before.

**How it showed.** In the simulation, a link that lost its planner at nine tenths took over half as long again. One whose planners each lived for half of its time should never end, though that test was not run on the old code.

**Cause.** Only the planner knew which segments had been written, and where the saved results were. Its count of losses went with it too, so lost planners never made a link save.

**Fix.** Every 1.5 s the planner leaves a waypoint with three workers: its table, without the entries that are files. A successor takes it for a table that has lost those, which is the ordinary way of recovery.
A lost planner counts as a lost worker, so from the second on all results go to the store, and the next waypoint has them.

Two rules keep a stale waypoint harmless. A new link inherits nothing, since it may replace a damaged graph. And an inherited table that misses an object is thrown away in place: a failure would only have the next attempt inherit it again.

**Not done.** The workers could hand the old planner's files to the new one. But a planner is lost with its worker, and one epoch that seals otherwise erases most of the later stages anyway.

**Cost.** Up to 768 KiB to each of three workers every 1.5 s, or more seldom for over 512 epochs. Orders and reports have changed.

**Left.** The first two losses still cost the results that were files. A table that passes 768 KiB leaves out its first stages, and one whose segments' notes alone do so makes no waypoint.

**Tests.** `a_link_that_loses_its_planner_goes_on_from_its_finished_stages`, which was expected to fail, `a_link_ends_though_no_planner_lives_for_half_of_its_time` and `a_link_begins_again_if_the_segments_of_its_last_planner_have_been_evicted`.
