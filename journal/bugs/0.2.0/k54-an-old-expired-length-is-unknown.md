# K54. An expired length is called unknown

**Found by** reading.

**How it showed.** With a week's retention, 2,520 lengths expire at once, and most were `unknown_recording` from then on.

**Cause.** A run remembered its last 1,024, in one key, and each look read the keys of all runs.

**Fix.** Older IDs move on to one of 95 further keys, by their first bytes, so a look reads two keys of each run. That holds a month of lengths, in at most 0.8 MB of etcd for each run. No bounded store could hold all.

**Test.** `a_week_of_lengths_is_remembered_to_have_expired`.
