# S194. A view can hold 96 MiB, where the plan counts 64

**Open.** It was found by reading, and no fix has been tried.

**Cause.** `VIEW_BYTES_MAX` counts 16 bytes for each of a view's four million runs. A run takes 24 while its set is sorted, and a view of decisions is cut short only at that larger sum.
With four views at once, the plan lacks 128 MiB.

**Test.** `app/views/src/decisions.rs` `a_view_holds_no_more_than_a_node_counts_for_it` is expected to fail. It goes by the view's own count of its memory, and measures no process.
