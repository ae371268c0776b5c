# M12 and K15. A replaced coordinator overwrote its successor's trace

**Found by** reading, and shown by the tester of the review's leads.

**How it showed.** A paused coordinator woke after its query was done, and the trace became that of its own attempt. A trace that was missing looked like an empty one.

**Cause.** All attempts wrote one object, and the store has no fence.

**Fix.** Each later attempt has its own object, and readers take the latest. A missing trace says so in a member `missing`.

**Cost.** During an upgrade, a node of 0.2.0 gives an empty trace for a query that a new node has taken over.

**Test.** `a_replaced_coordinators_late_trace_does_not_hide_its_successors`. It needs the new calls, so only the tester's script has failed on the old code.
