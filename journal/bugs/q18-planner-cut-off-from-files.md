# Q18. A planner that could exchange no file gave up all other workers

**How it showed.** `simulate cramped-storm --seed 31001303` missed its deadline.

**Cause.** The planner's own worker was never left out, so all others were, and it went on alone.

**Fix.** It is judged like any other ([Q7](q7-failed-transfer-costs-both-ends.md)), and the planner goes on planning for the rest. It is spared only once a client on its node has failed to fetch text, which must then be made there.

**Tests.** `losses.rs` `a_node_that_can_exchange_no_file_is_the_one_that_is_left_out_even_if_it_plans` and `storms_that_once_stood_still_end`.

**Cost.** The seed is still slow: its summaries fit seven nodes badly, and it ends at about 750 s of its 900. A query whose coordinator can fetch no file still ends on that node alone.

**Still open.** 8 of 4,800 seeds still missed the 900 s. Five of them, such as 91000161, have one node, several wide queries, and room for 40 of some 3,000 instructions.
Nothing stands still in them. One query has the room at a time ([Q20](q20-other-stalls.md)), but each of its passes is at least 75 replays, which each take 0.8 s to restore and seal, and about as long in short tasks.
So on one core six such passes fill the deadline. `room.rs` `nor_on_a_lone_core_with_next_to_no_room` is expected to fail.
On several nodes, as in 94001455, the second pass crawls through the many short epochs that the first has left.
Longer epochs on fewer cores were tried: of three such seeds one then ended, at 868 s, so that was not kept. A forward replay that goes on as room is freed would spare the restores, and was not tried.
In 94000332 an earlier job that has sunk has the core, while a later one keeps its place on the disk. Letting a place count only against later jobs ended that seed at 864 s,
but then 31001303 and 9500123 missed the deadline, so that was not kept either.

The turns on the disks have not made cramped storms slower on the whole: over 638 seeds, the time from the calm to the last answer was within 2% of what it was before them (three more seeds took too long to run, two after and one before). 91000161 and 94000332 missed the deadline before too, and 94001455 did not.
One seed says little of a change, since its faults are drawn as the run goes.
