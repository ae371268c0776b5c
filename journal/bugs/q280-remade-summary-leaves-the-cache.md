# Q280. A summary that was made again at once was missing from the cache

**How it showed.** `saved_summaries_spare_a_replay_and_damaged_ones_are_made_again` failed once in 83 runs on a busy machine: the process after the one that had replaced the damaged summaries replayed one epoch again. No answer was wrong.

**Cause.** A summary that is made again has the same bytes, and so the same name. The old file is deleted on another thread. If that thread came late, the new file could not take the name, and lasted only as long as its process.

**Fix.** The names that are to be deleted are listed. A new summary that needs one of them deletes the old file first, and the late thread then does nothing.

**Test.** `a_summary_that_is_made_again_before_the_old_one_is_deleted_stays_in_the_cache`, which fails without the fix.

**Cost.** In that case one file is deleted on a thread of the runtime.
