# S158. Two users could keep all but light recordings from opening

**How it showed.** Two users each held one of the heaviest recordings. A third's, of over 16 MiB, was `busy` on that node until one of them let go. A view of a long replay held one for 30 minutes, and could be repeated.
It is what remained of [S156](s156-two-users-fill-the-shelf.md), and came with the fix of [S7](s7-loads-are-uncharged.md).

**Cause.** Requests held recordings while they waited. A user always had room for what they already held, so overlapping requests never let go. And the room that two of the heaviest left was less than the next load was charged.

**Fix.** It takes no more memory.

- Nothing holds a recording while it waits ([Q159](q159-views-wait-for-each-others-repairs.md)). So a hold lasts only as long as a view's work, which is at most two minutes.
- A user who is kept out by others gets a ticket, which lasts while they keep asking. Others get no new hold that would leave no room for the oldest ticket, even of a recording that they hold already.
- A load's buffers may borrow the room of light recordings, and the second limit of a load is a third of the heaviest and not a half. So one of that weight fits beside two of the heaviest.

**Tests.** `app/cli/tests/cluster_queries/heavy_recordings.rs` `two_users_who_wait_for_replays_of_the_heaviest_recordings_keep_no_third_out`. In `cluster/catalog/tests/catalog/memory.rs`:
`two_users_who_hold_heavy_recordings_leave_room_for_one_of_a_quarter_the_weight` and `two_users_whose_holds_overlap_cannot_keep_a_third_from_a_heavy_recording`.

**Cost.** The room that is only for light recordings is 53 MiB on a small node, and not 64. A user who gives up keeps room from other heavy recordings for five seconds, and one who asks less often than that loses their place.
