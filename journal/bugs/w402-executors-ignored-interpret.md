# W402. `CONTRAIL_INTERPRET` did not reach the executors

**How it showed.** Whoever described the switches that are off by default found it, by reading. With the variable set, the executors of `contrail replay` still had native code in their memory.
No answer was wrong, but somebody who set it to rule native code out would have been misled.

**Cause.** Executors start with an empty environment.

**Fix.** The front tells them by an argument, so their environment is still empty.

**Test.** `executors_make_no_native_code_if_it_is_turned_off`.

**Cost.** Where the variable is set, replays are now interpreted as documented, which took four times as long for routing ([native code](../native-code.md)).
