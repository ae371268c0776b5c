# M5. Killed executors are tried 1,200 times, and the store is blamed

**Mended.** It broke P30 and P27. The reviewer of the design found it by reading, and the tester of the review's leads showed it.

**How it showed.** Something killed each executor that passed 150 MiB. After eight minutes, 300 attempts and 1,202 kills, the query failed as `store_failed` beside a sound store.

**Cause.** A killed or frozen executor, and a disk that loses files, were all `Failure::Unavailable`, which the coordinator renamed in the end.

**Fix.** They are `Failure::Interrupted`, whose code is `crashed`. It gets [the five minutes of any cause](u4-an-old-job-gets-no-retry.md), since a machine that kills executors for a moment must cost only time (P7).
The tester's case now ends as `crashed` after 321 s, 46 attempts and 184 kills.

**Test.** `a_failure_that_may_pass_keeps_its_cause`, which needs the new variant and so cannot be run on the old code.
