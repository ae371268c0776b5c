# S158. Two users can keep all but light recordings from opening

**Open.** It is what remains of [S156](s156-two-users-fill-the-shelf.md), and came with the fix of [S7](s7-loads-are-uncharged.md). No fix has been tried.

**How it shows.** Two users each hold one of the heaviest recordings. A third's, of a quarter that weight, is refused on that node until one of them lets go.

**Cause.** The room has eleven parts. Two of the heaviest take eight, and two are only for light ones. A load within the second limit is charged three.
More room would come out of the engine's, of which a node of 4 GiB has little to spare.

**Test.** `cluster/catalog/tests/catalog/memory.rs` `two_users_who_hold_heavy_recordings_leave_room_for_one_of_a_quarter_the_weight` is expected to fail.
