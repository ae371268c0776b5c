# W7, V10. `--variable --at` an expired time gave another time's value

**Found by** the tester of the clients and the tester of the recorder.

**How it showed.** A counter that had been 2 was shown as 491, with status 0.

**Cause.** The first kept input after a time was taken for the first input after it.

**Fix.** The command and the route check the instant against the known span. A time that is not saved yet is refused too.

**Test.** `a_variable_has_no_value_at_a_time_that_has_expired_or_is_not_saved`.
