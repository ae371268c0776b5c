# L26. Two of five etcd members acknowledge a write

**How it showed.** Two of five members had begun to rejoin and not finished, and a third was killed. The last two still took writes.
Losing their two disks would have lost those writes unasked, and had they been given up behind a cut, they would have gone on beside the rest.

**The cause.** A rejoining member gave up its vote first, and then asked for etcd's one place for a learner. Two at once, as after any blackout, left three voters.

**The fix** (`etcd/rejoining.rs`). A member takes the learner's place first, so only one at a time gives up its vote. Before it does, it gives each member that
lacks a vote a new one, which no daemon casts. So five members always have four voters, and a write is on three disks.
The place is not taken from a silent member that still has its vote, since that one may wake and remove it.

**The tests.** `two_members_acknowledge_nothing_after_two_rejoins_were_cut_short`, and `two_that_were_given_up_undo_nothing_and_rejoin_together` (`five_members.rs`), and those in `etcd/rejoining.rs`.

**The cost.** Five members never serve with two, as they sometimes did. A rejoin that is cut short can leave a learner beside the member's vote, and 0.1.0 cannot second a leader whose log has both.
If a machine dies in the milliseconds between those two steps, no other member rejoins until it is back or replaced, and `status` says so.
