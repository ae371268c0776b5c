# AB4. Another user's reads of a live run lose a finished query's answer

**Mended.** It broke P17, P18 and P66. The tester of the core found it.

**How it showed.** A query by a run's name had an answer on demand. A reader then looked at 520 later fresh lengths, and the answer was `answer_lost`. The run's readers got 403 for a stored answer on the same length.

**Cause.** A run keeps the last 512 fresh lengths that anybody has used, and a query's pin went when it was done. A length that was gone passed for a deleted run.

**Fix.** The write that ends a query with an answer on demand pins its length against later saves, until the query expires. Backups have those pins. Whoever may read a claim that had the query's length may still read the query.
The errors now say that the recording may have expired.

**Second fix.** A stored answer cannot be repaired once its length has gone. The catalog now has a pin for that, which gives way once 65% of the store is used.
At first the node wrote it for every answer, and so added a key to each quick query's commit. Now a nested transaction writes it only for a length that is fresh (`a_stored_answer_pins_its_length_only_if_that_is_fresh`).
Queries that 0.2.0 has finished have no pin.

**Cost.** One key, and at most one fresh length, for each saved answer on demand.

**Tests.** `an_answer_on_demand_pins_its_fresh_length_until_its_query_is_forgotten`, `a_runs_readers_outlast_its_lengths_and_the_owner_of_a_copy_is_none_of_them`.
