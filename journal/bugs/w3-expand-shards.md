# W3. Shards of `expand` lost and mixed rows

**Seen.** Shards with different `--jobs` lost and repeated rows, and a used folder kept another answer's, all with status 0.

**Cause.** Each shard took the number of ranges from its own `--jobs`. With several shards, any folder was accepted.

**Fix.** Which rows a shard has follows from the number of shards alone; `--ranges` only cuts its share further. A folder must be empty, or be marked with the same query, format, shards and ranges. The mark is made in one step that fails if there is one.

**Test.** `shards_of_an_answer_agree_or_are_refused`.

**Cost.** A shard has at least 16 ranges, and no more unless `--ranges` is given. A folder has one hidden file more.
