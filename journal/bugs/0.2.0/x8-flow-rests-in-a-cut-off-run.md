# X8, X24, X25. A flow that rested in a cut-off run was complete

**Found by** the tester of real services.

**How it showed.** A value was stored in a backend whose recorder then lost the cluster. The flow touched no output, with status 0. No notice said up to when the run was saved.

**Cause.** Unsaved time was looked at only for bytes that lacked their other end.

**Fix.** Each run that a flow enters must be known up to the question, or to `--to`. Otherwise a leg says up to when it is saved. Unread bytes count as never read only under the same condition. See [the rule](../../known-spans.md).

**Test.** `a_flow_that_rests_in_an_unfinished_run_is_complete_only_up_to_what_that_has_saved`.
