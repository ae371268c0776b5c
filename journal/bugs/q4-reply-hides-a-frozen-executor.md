# Q4. A reply on its way turned off the check for a frozen executor

**Seen.** A linked query whose executor froze with a full socket had not ended after 60 s.

**Cause.** Ticks counted toward a stall only while the task had no call under way, and a call was under way until its reply had been written.

**Fix.** A call excuses the executor only until its reply is ready (`Session::should_run`). A time limit on the write would be wrong, since a suspended executor reads nothing either.

**Test.** `a_frozen_executor_is_replaced_while_replies_are_on_their_way`. It also fails with only the fix of [Q3](q3-frozen-executor-without-peers.md).

**Cost.** None.
