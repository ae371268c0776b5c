# O2. Admission counted jobs, and not work

**How it showed.** At three times the full load, expensive linked queries waited six times as long.

**Cause.** Every read of a graph begins as a lookup, of which a worker admits 32 to 256. One that sank to another class gave its place back.

**Fix.** Two more windows count expensive reads, of one part and of many (`worker/admission.rs`). A read that has sunk keeps its place, and a new one counts by the latest of its shape (`worker/reads.rs`).
Wide reads, which never were lookups, have such windows too. While the reads under way might fill a window, the verdict on the next waits until they have shown their cost, so a first burst is bounded as well.

**Tests.** `shares.rs` `the_wait_of_expensive_linked_queries_does_not_grow_with_the_load`, `nor_does_it_on_any_one_seed_if_they_come_evenly`, `nor_does_it_in_a_first_burst` and `nor_does_that_of_wide_ones`.
`a_burst_of_cheap_linked_queries_is_accepted_even_soon_after_expensive_ones` holds the other side.

**Cost.** While a node's window is full, cheap reads of the same shape are `busy` too, unless their user is far less greedy. A verdict can take 3 s. Orders and reports each have a new field.

**Attempts that failed.** A guess alone admitted all of a first burst. Reads that waited on until a place was free were accepted seconds late: `none_of_a_burst_is_accepted_late_once_the_first_have_proved_expensive`.
 A read of many parts counted only while it had a task on the judging node, so more were admitted than the window allowed, and some seeds waited 30% longer.
A window of 2 to 6 reads of one part for each core was a queue in itself: on real processes they waited over twice as long. The manifest cannot tell what a narrow read costs, and a least window of one read of many parts did not steady the waits.

**What is left.** Inspections are only counted. A read of one part is not passed on to a node that has room.

**Still open.** [On real processes](costs.md#in-an-overload), at three times the full load, the 90% wait is 1.6 to 2.1 times as long. A window grows while nobody is refused and shrinks only once it is full,
so the first queries of an overload meet its longest queue. `nor_does_it_in_the_first_seconds_of_an_overload_after_a_calm` shows that, and is expected to fail.
Smaller windows were timed once: 1 to 4 reads of many parts, and at most 2 of one part for each core. On-demand reads then held at three times the full load, but not in a burst. Their full load fell from 0.5 to 0.3 a second,
the other cases still failed, and so did `nor_does_that_of_wide_ones`.
