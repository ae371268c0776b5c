# U4. A link of some minutes fails in a short outage of the store

**Mended,** with [M1](m1-an-old-query-gets-no-retry.md) and [M5](m5-killed-executors-blame-the-store.md). It broke P30 and P37. The tester of queries and followers found it.

**How it showed.** A link had run for 180 s. The gateways were paused, and 149 s later it was `failed` as `store_failed`, in its first attempt.

**Cause.** One number, `transient_failures`, counted attempts, seconds, second tries and "prefer another node". A link's whole age was added to it, and 300 ended the job.

**Fix.** `queries/setbacks.rs` keeps a clock for each error code. It runs from the first failure, and only while the job stands still or pauses. Five minutes end the job, under that code.
An attempt that works for a minute shows that the cause had passed, and sets its clock back. So that a link which always fails at one place still ends, the times add up after six such attempts in a row.
At first the seventh ended the job by itself. The second reader objected that this gives `store_failed` without five minutes of outage. Outages with under a minute of work between them, and no new progress, still add up.
Waiting for etcd, for memory or for an earlier attempt fails nothing.

That deleted `is_slow`, `TRANSIENT_FAILURES_MAX`, `OWED_FAILURE_PAUSE` and the renaming of codes.

**Rejected.** Counting each attempt's age, up to a minute: work would still count as waiting.

**Cost.** A new field in a query's record, which 0.2.0 ignores. The pause between attempts grows from 1 to 10 s, so a job resumes up to 10 s later after an outage of over 80 s.

**Tests.** `a_job_of_any_age_outlasts_five_minutes_of_a_cause_and_then_ends`, `one_cause_does_not_use_up_the_patience_for_another` and `outages_with_work_between_them_do_not_add_up`.
They test the new rule, and cannot be run on the old code. The fault itself takes a cluster five minutes, and was checked with the testers' cases.
