# X3. A flow back into its own run's unsaved end was complete

**Found by** the tester of real services.

**How it showed.** A callback to the asked service was `unrecorded`, and the customer who then got the value was missed, with status 0.

**Cause.** The asked run was taken to lack nothing, since "the user has chosen its length".

**Fix.** It gets its span like any other. A forward flow waits for it, and goes through its newest length. The saved query keeps the asked length, so repeats and the selected inputs stay the same. See [the rule](../../known-spans.md).

**Test.** `live_runs_on_a_cluster_name_who_got_a_value_or_say_that_they_are_incomplete`.
