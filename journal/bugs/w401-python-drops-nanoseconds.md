# W401. The Python client's search dropped the nanoseconds of a time

**How it showed.** A tester of the clients found it, on the running program. `search(since=t, until=t)`, with a time from the client's own table, did not find the event that has this time.

**Cause.** The client turned a `datetime` into whole microseconds. The times in a table are pandas's kind of `datetime`, which has nanoseconds.

**Fix.** They are added.

**Test.** `test_a_search_keeps_the_nanoseconds_of_a_time_from_pandas`.

**Cost.** None.
