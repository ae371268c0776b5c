# E2. The stop ended a timeout of an hour

**Found by.** The tester of the recorder's fixes.

**How it showed.** A service that had SIGTERM blocked cancelled an order as unpaid.

**The cause.** The kit ran the earliest timer out, so that the signal could be taken. Since the fix of X6 the connections still
worked then.

**The fix.** With live traffic, timers run in real time during the stop.

**Tests.** `a_stop_does_not_end_a_timeout`.
