# V7. An uploaded copy of an expired length takes the live run's name

**Found by** the tester of the recorder.

**How it showed.** After `download` and a later `upload`, the name meant the old copy, and searches missed every new request.

**Cause.** A copy was known only by a length that was still listed. "Not listed" was taken for "another run".

**Fix.** `newest_beyond` compares a cut-short upload with the newest manifest of each of its owner's runs. With the same start, the lists prove it. If its start has expired, nothing is left to compare, so it counts as a copy if it has the same program, fewer instructions and no later event. Such a copy also mends those of its chunks that the run still has. The list of expired IDs would not do: it has 1,024, and a week's generation has 2,500.

**Cost.** A killed, earlier run of the same program also gets a suffix. It is no newer run either.

**Test.** `a_copy_of_a_length_that_is_no_longer_listed_mends_its_run_and_leaves_it_the_name`.
