# W18. Python refused a live run's own event

**Found by** the tester of the clients.

**How it showed.** "The event is one of service, and not of service".

**Cause.** It compared the IDs of lengths.

**Fix.** An event of another ID is accepted if the run has that name and that very event.

**Test.** `test_an_event_of_an_earlier_length_is_the_runs_own`.
