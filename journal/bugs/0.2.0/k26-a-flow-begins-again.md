# K26. A flow, and a large forward answer, begin again with each coordinator

**Mended for flows.** Both were known issues, found by reading. On nodes that keep failing, such work never ends.

**Cause.** A flow's steps were only in its coordinator's memory. Its progress was that of its latest step, so six lost coordinators could also fail a flow that was advancing.

**Fix.** `queries/kept_steps.rs`. From its third second on, a coordinator puts each step's answer in the store, under a hash of the step's question. A successor looks there first. The count of steps is now part of the mark.

**Cost.** One write for each step of a long flow. A step of over 1 MiB is not kept.

**Left.** A forward pass over blocks keeps only 64 MiB of rows in its bookmarks. A successor would have to join the stored rows to a bookmark, and the two are cut at different places. That was not attempted.

**Tests.** `a_flows_successor_computes_only_the_steps_that_nobody_has_kept`, `a_flow_is_forgiven_its_lost_coordinators_for_steps_that_none_had_done`, `a_flows_step_is_read_back_only_whole_and_as_that_step`.
They test new code, so they could not be run on the old. No test shows a successor on a real cluster reading a step.
`a_large_forward_answer_over_blocks_ends_though_it_keeps_losing_its_coordinator` is expected to fail.
