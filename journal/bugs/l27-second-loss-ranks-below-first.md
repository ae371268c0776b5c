# L27. A second accepted loss ranks below the first

This came with the fix of [L5](l5-given-up-member-wakes.md). Before that, the two got the same number.

**How it showed.** Members b and c accepted a loss while c's clock was ahead. Then b lost its disk, c went silent, and a and b accepted another.
When c came back its log led, and the writes that were acknowledged after the second loss were gone.

**The cause.** No log that was present knew of the first loss, so only the clocks ranked the two.

**The fix.** Any two majorities share a member. Each member now keeps its latest generation in its run folder, apart from its data, and reports it.
A new generation is later than all that are reported.

**The test.** `a_second_loss_outranks_the_first_whatever_the_clocks_say` (`rejoin.rs`, for both programs).

**The cost.** One more field in a guard's report, which 0.1.0 ignores.

**What is left.** If the shared member's whole machine was replaced too, and the first loss's members are all gone or silent, only the clocks can rank the two.
Nothing else could: whichever came first, the same disks are left. The guard could notice the fork and ask an operator, if each store named the generations before it; that is not built.
`a_second_loss_outranks_a_first_that_no_machine_remembers` shows it, and is expected to fail.
