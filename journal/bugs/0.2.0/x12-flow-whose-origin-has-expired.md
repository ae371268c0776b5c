# X12. A flow whose origin had expired was complete

**Found by** the tester of real services.

**How it showed.** `sources --across` blamed the shop's own address, or found no source, with status 0.

**Cause.** The asked run had no expired time, and a value that rested across a kept start left no trace.

**Fix.** A backward flow that enters a trimmed run is incomplete unless `--from` lies in what is kept. That also marks flows whose origin is in fact kept, since no answer says whether a byte comes from the memory at the start. See [the rule](../../known-spans.md).

**Test.** `a_flow_back_into_a_run_whose_start_has_expired_is_complete_only_from_what_that_has_kept`.

**That fix cried wolf.** Under retention it made every backward flow without `--from` incomplete. Now an inspection scouts each step's sinks back to the kept start, and the flow is in doubt only if a register or a writable byte is left on the frontier there.
It gives up, and leaves the doubt, after 2^35 instructions, at a dense frontier, or beyond 65,536 outputs. Its budgets are constants, so that every attempt stores the same flow.
The cost is a replay of at least one interval for each step in such a run, even if that is linked. `--from` within the kept span spares it.
Tests: `sinks_that_draw_on_nothing_at_the_start_have_no_earlier_source`, against the oracle, and `under_retention_a_flow_back_is_complete_unless_its_value_is_older_than_what_is_kept`.
At first it ignored what scouts' surveys found, and so gave up on every live run, whose newest part has no write maps. Only the live test showed that, so `a_copy_of_a_kept_input_draws_on_nothing_at_the_start` was added.

**AF8.** The tester of that change found a flow complete though some of the outputs that it named had expired. Such a question is in doubt again, also with `--text`. The live test has the case.
