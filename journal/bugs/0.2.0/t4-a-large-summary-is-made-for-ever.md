# T4. A query never ends if one summary is larger than its room

**Mended.** It broke P22 and P24. The tester of the engine found it.

**How it showed.** With `--cache-size 4MiB` and five messages of 4 MiB, a wide query made the same summary 292 times in 200 s.

**Cause.** `yield_room` evicted the summary that was needed next, on the assumption that it could be made again in smaller parts. One event cannot be cut, and nothing remembered that this had been tried.

**Fix.** The planner remembers each such span. It evicts there again only a summary of at most half that length, so the evictions at one place are few, and the summary then stays until it is read.

**Cost.** The cache passes its size by that one summary meanwhile, as it already did for the shortest epochs.

**Test.** `a_query_ends_though_the_summaries_of_a_few_events_each_pass_its_room`. Before the fix it had replayed the run 20 times after 4 s. It now needs about six, and allows 100. The tester's case passes.
