# X2 and R3. A timeout that was set after some computing had already run out

**Found by.** The tester of real services, and that of the kit against Linux.

**How it showed.** After a long `KEYS`, a Redis lock had expired as it was granted.

**The cause.** The kit gave an earlier reading of the clock again, to save inputs.

**The fix.** With live traffic, every reading and every timeout reads the clock. A fresh reading for timeouts alone would not mend
Redis, which keeps its own deadlines. No rule for reuse can be right, since a guest cannot count its instructions. Under a traffic
file reuse is exact, and stays. For 6,000 requests, Redis's recording now has 37,597 readings, where its test allowed 12,000. That
assertion demanded the reuse, and so did one on a loop that asks the time. In their place, a test counts exactly one input for
each call.

For 150,000 requests, a recording took 10.5 MiB and 1.72e9 instructions, where the old kit took 5.8 MiB and 1.62e9 (one run each).

**Tests.** `timeouts_and_readings_count_from_the_end_of_the_computing_before_them`,
`a_reading_of_the_clock_costs_one_input_and_other_calls_cost_none`, `redis_serves_its_benchmark_and_a_sum_is_traced_to_its_terms`.
