# W2. The picture of a query with no row yet looked complete

**Found by** the tester of the clients.

**How it showed.** It had no events and no `next_sink`.

**Cause.** `next_sink` came from the last row.

**Fix.** With no row it is the `first_sink` that was asked for.

**Test.** `a_running_query_with_no_row_yet_has_a_next_sink`.
