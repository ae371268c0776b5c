# S194. A view could hold 96 MiB, where the plan counted 64

**How it showed.** Found by reading.

**Cause.** The plan counted 16 bytes for each of a view's four million runs. A run takes 24 while its set is sorted, and 40 in a page, which keeps it twice. Each view also took one more row, of any length, before it looked.

**Fix.** Every view counts its bytes against `VIEW_BYTES_MAX`, the very number that the plan uses, and takes no row that would pass it. Its first row is paid for as a long row.

**Tests.** In `app/views/src`: `a_view_holds_no_more_than_a_node_counts_for_it`, which failed before, and `no_view_takes_a_row_that_would_pass_its_memory`. They go by the views' own counts, and measure no process.

**Cost.** The limit is 48 MiB, which leaves room for explanations ([S193](s193-explanations-are-not-planned-for.md)). So a view of events or decisions is cut short at two million runs, and a page ends at 1.2 million.
