# W4. A query with a written time could repeat a key

**Found by** the tester of the clients. It had been taken for mended, until its script was run again.

**How it showed.** Over HTTP, two keys `sinks` beside a time such as `"06:00"` got 200, and an answer for the second alone.

**Cause.** To put numbers in place of such times, the query went through a JSON value, which keeps the last of equal keys.

**Fix.** The numbers are put into the query's own text, so the specification's reader sees every key. A second check for repeated keys would have stated its rule twice.

**Test.** `a_repeated_key_is_refused_beside_a_written_time`. It calls a function that came with the fix, so it was not run against the old code.
