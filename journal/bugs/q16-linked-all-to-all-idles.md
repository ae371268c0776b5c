# Q16. Linked all-to-all gives little while cores idle

**How it showed.** At full size it gave 365 MB in 30 s, with most of 800 cores idle.

**Cause.** Parts are delivered in order, and each is suspended at its share of unread text. So if parts are far larger than that share, the answer comes at one core's pace. The simulation shows that, and no standstill: the next part always runs. It has not been traced on real machines.

**Still open.** `shares.rs` `the_parts_of_a_large_linked_answer_are_written_side_by_side_though_little_may_wait_unread` is expected to fail. Nothing has been tried. Parts would have to be small and share the history that each now reads again.
