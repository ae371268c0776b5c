# L190. A member that rejoined from a rival loss hid its new log

This came with the fix of [L27](l27-second-loss-ranks-below-first.md).

**How it showed.** A member with a rival's log rejoined a serving majority, and acknowledged writes before its guard had noticed that it voted. All members were killed,
and the only other disk with those writes was lost. They then waited for an operator, and either choice would have given up the writes, though a good disk held them.

**The cause.** The member's disk had both stores, and it showed the one with the greater number. Numbers do not order rivals.

**The fix.** A store's note names the generations that its member left for it, and their logs rank last on that disk. A member that has no rival's log no longer offers `accept-loss` for itself, which was refused.

**The test.** `a_member_of_a_forgotten_loss_keeps_what_it_acknowledged_while_it_rejoined` (`rejoin.rs`, for both programs).

**The cost.** One more field in a store's note, written only after a loss.
