# W4. A query with a written time can repeat a key (open)

**Found by** the tester of the clients. It had been taken for mended, until its script was run again.

**How it showed.** Over HTTP, two keys `sinks` beside a time such as `"06:00"` got 200, and an answer for the second alone.

**Cause.** To put numbers in place of such times, the query went through a JSON value, which keeps the last of equal keys.

**Open.** A check for repeated keys before that step was written, too late to be built and tested.

**Test.** None yet.
