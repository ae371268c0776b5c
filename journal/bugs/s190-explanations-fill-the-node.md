# S190. One explanation took a node past its memory

**How it showed.** Two small guests did it, on a node of 4 GiB with epochs of 400,000 instructions. Longer runs need no such setting.
One kept 50,000 copies of a byte through 3,000 segments, and the node's own process took 5.8 GiB. The other passed a byte through 400,000 pairs of a call and an instruction in each epoch: 1.1 GiB after five minutes, and growing.

**The cause.** The guest runs in executors, but the front joins what they find, and each finding was limited only by itself. The front made the searches for origins of all segments at once, each with
all the copies, and every task was sent all of them. A path's loops kept a count for each site. By reading, it also took a trail's text of any length from an executor.

**The fix.** Searches are made and run in batches of a million locations. A shortened path holds at most 100,000 sites: beyond that each loop keeps its busiest, and counts the others' moves together. A trail over 64 MiB is `over_budget`.

**The tests** (`app/explain/src`). `many_copies_that_last_through_many_segments_are_searched_in_batches`, `a_path_holds_only_so_many_sites_and_counts_every_move` and `a_trail_that_does_not_end_is_over_budget`.

**The cost.** A value with very many copies is searched for in fewer segments at a time. In a path with more sites than that, loops may be folded otherwise, and their functions are ranked by the sites that were kept.
