# X12. A flow whose origin had expired was complete

**Found by** the tester of real services.

**How it showed.** `sources --across` blamed the shop's own address, or found no source, with status 0.

**Cause.** The asked run had no expired time, and a value that rested across a kept start left no trace.

**Fix.** A backward flow that enters a trimmed run is incomplete unless `--from` lies in what is kept. That also marks flows whose origin is in fact kept, since no answer says whether a byte comes from the memory at the start. See [the rule](../../known-spans.md).

**Test.** `a_flow_back_into_a_run_whose_start_has_expired_is_complete_only_from_what_that_has_kept`.
