# Q16. Linked all-to-all gives little while cores idle

**How it showed.** At full size it gave 365 MB in 30 s, with most of 800 cores idle.

**Cause.** Parts are delivered in order, and each is suspended at its share of unread text. So if parts are far larger than that share, the answer comes at one core's pace. The simulation shows that, and no standstill: the next part always runs. It has not been traced on real machines.

**Fix.** The planner watches for that stall: the reader has taken more than a share of one part and waits for the rest, while a later part is held back. It then starts the parts again as ranges of a quarter
of that length, and again if that is not enough (`planner/dataflow/ranges.rs`). The reader goes on from its byte. Ranges grow again where they have little text.

**Tests.** `shares.rs` `the_parts_of_a_large_linked_answer_are_written_side_by_side_though_little_may_wait_unread`, and `ranges_that_are_cut_again_give_the_same_answer_while_workers_are_lost`.

**Cost.** None until the stall is seen. Then the unread text is thrown away, and each range reads the history of its running totals again, so a part is cut into at most 64. The query takes more CPU time, on cores that idled.
A task's order names its positions. It has not been timed at full size. Sharing that history between ranges was not tried.
