# W3. Shards of `expand` lost and mixed rows

**Seen.** Shards with different `--jobs` lost and repeated rows, and a used folder kept another answer's, all with status 0.

**Cause.** Each shard took the number of ranges from its own `--jobs`. With several shards, any folder was accepted.

**Fix.** The number of ranges follows from the number of shards alone. A folder must be empty, or be marked with the same query, format, shards and ranges. The mark is made in one step that fails if there is one.

**Test.** `shards_of_an_answer_agree_or_are_refused`.

**Cost.** A shard reads at most 16 ranges at once unless `--ranges` is given. A folder has one hidden file more. Shards that are given different `--ranges` and share no folder cannot be checked; `--json` shows each range.
