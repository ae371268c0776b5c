# Runs named `shop~eu` and `shop~us` were taken for namesakes

**Found by** the tester of the promises, by reading.

**How it showed.** The later run counted as the earlier one's successor. So a flow beside a cut-off `shop~eu` doubted only connections at its known addresses.

**Cause.** The API and Python took all after a name's last `~` for the suffix of a taken name.

**Fix.** As in the catalog, only the first eight digits of the run's own claim are that suffix.

**Test.** `only_the_suffix_of_its_claim_makes_a_run_a_namesake`.
