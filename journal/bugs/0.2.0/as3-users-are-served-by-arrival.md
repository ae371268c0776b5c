# AS3. A user waits for all of another's earlier queries of the same size

**Mended** for cold queries. The reader of the changed tests found it, by putting a deleted test back.

**Cause.** Within a level, the first to come went first, whoever had asked.

**Fix.** A user's first cold query of a level trades tickets with the further ones of other users (`Worker::put_first_queries_first`). A query is passed only while its user has an earlier one, so none starves.

**Cost.** A user's second query can be passed by one query of each other user. Queries on one recording share their replay, and keep their order. So do reads of a graph, which are accepted only once they have cores or have waited 4 s.

**Test.** `a_users_wait_does_not_grow_with_anothers_queries_of_the_same_size`, which was expected to fail.
