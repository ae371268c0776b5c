# W3. Over HTTP, a time in seconds found nothing

**Found by** the tester of the clients.

**How it showed.** `until=1772431203` gave no event, with status 200.

**Cause.** The check for other units was given the run's times only if a bound lacked its date.

**Fix.** It always gets them, also in a search of many runs. Small numbers such as 1130 are refused too, unless the run has made-up times.

**Test.** `a_count_in_another_unit_than_nanoseconds_is_refused`, and for HTTP `a_run_whose_start_has_expired_says_so_and_answers_for_what_is_kept`.
