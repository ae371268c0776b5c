# W8. Python's tables failed on a run whose start had expired

**Found by** the tester of the clients.

**How it showed.** `to_arrow(events=True)` raised `unknown_event`.

**Cause.** The search for an event began at number 0.

**Fix.** It begins at `kept_from`.

**Test.** `test_a_look_up_asks_for_no_expired_event`.
