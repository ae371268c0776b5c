# K8, K10. After an hour of silence a run was taken for dead

**Found by** a reading of the code.

**How it showed.** A search with `--from` passed over it, and a flow to an address that it had used only in its middle was complete. So was any flow beside a run that had not saved within its first hour.

**Cause.** Two constants, and a sample of 8,192 inputs.

**Fix.** Silence ends only when a later run has the name. All of a silent run's addresses and ports count. **Open:** a recorder that has never reached the cluster. See [the rule](../../known-spans.md).

**Test.** `a_silent_run_stays_in_doubt_until_a_later_one_has_its_name`, `a_silent_run_is_in_doubt_at_an_address_that_it_had_only_in_its_middle`.
