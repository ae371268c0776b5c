# W10. Searches did not say that a run's start had expired

**Found by** the tester of the clients.

**How it showed.** An expired text looked as if it had never come.

**Cause.** Five views had no field for it.

**Fix.** They have `kept_from`, as has `events --json`. `events --inputs N` for an expired event is an error.

**Test.** `a_run_whose_start_has_expired_says_so_and_answers_for_what_is_kept`.
