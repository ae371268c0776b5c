# X22. A search passed over a run that had saved nothing

**Found by** the tester of real services.

**How it showed.** The search was complete, while a flow at the same moment knew of the run.

**Cause.** Only flows asked for such runs.

**Fix.** The list of recordings has them as `newcomers`. The command and `GET /v1/events` name each as not searched.

**Test.** The end of `a_run_whose_saves_lag_makes_a_flow_incomplete_and_one_that_is_idle_does_not`.
