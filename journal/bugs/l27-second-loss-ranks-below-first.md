# L27. A second accepted loss ranked below the first

This came with the fix of [L5](l5-given-up-member-wakes.md). Before that, the two got the same number.

**How it showed.** Members b and c accepted a loss while c's clock was ahead. Then b lost its disk, c went silent, and a and b accepted another.
When c came back its log led, and the writes that were acknowledged after the second loss were gone.

**The cause.** No log that was present knew of the first loss, so only the clocks ranked the two.

**The fix.** No clock is used any more. A generation names the earlier ones that its members knew of, and outranks only those (`guard/generation.rs`).
Any two majorities share a member, which keeps the generations that it knows in its run folder, apart from its data. If that whole machine was replaced too, the two are *rivals*.
A rival's member that returns to a serving majority rejoins it. If all have stopped, they wait, and `accept-loss` keeps the side of the member that it names.

**The tests** (`rejoin.rs`, for both programs). `a_second_loss_outranks_the_first_whatever_the_clocks_say`, `only_an_operator_ranks_two_losses_that_knew_nothing_of_each_other` and
`a_member_of_a_forgotten_loss_rejoins_a_majority_that_serves`; `five_members.rs` has one more. The second replaces a test that expected the later loss to win with no operator, which no rule can do safely: see below.

**The cost.** Rivals need an operator even where the clocks would have been right. Stores' notes and guards' reports have new fields, which 0.1.0 ignores.

**Failed attempts.** Remembering only the latest generation left the replaced machine's case to the clocks. Letting the side with most logs win was rejected:
if the losses come in the other order and the replaced machine is put back, the same disks are left, and the majority is then the side that was given up.
