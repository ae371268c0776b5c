# F2. `--variable --at` gave a value from the middle of a computation

**Found by** the tester of the fixes to answers.

**How it showed.** One past time had the value 1 while the run was being recorded, and 2 afterwards.

**Cause.** A run is "idle" if it has no new event. Its guest may still compute beyond the saved length.

**Fix.** If no later input is saved, the length must end where the guest waits for one.

**Test.** `a_variable_has_no_value_at_a_time_whose_work_is_saved_only_in_part`.
