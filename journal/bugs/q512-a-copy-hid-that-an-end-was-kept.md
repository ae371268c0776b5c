# Q512. A recorder still repeated a kept end, once a copy was on its way

**How it showed.** The author of the fix of [Q413](q413-repeated-end-of-damaged-run.md) found it, by reading. The upload of a copy had resumed the folder of a damaged run, and was given up.
The recorder's repeat of the end then got `incomplete_upload` for twenty minutes.

**Cause.** The two send the same request, so the cluster cannot tell them apart.

**Fix.** A recorder that gets that answer asks whether its claim has the manifest. If so, it takes the answer for `damaged_run`.

**Test.** `always_on.rs` `a_repeated_end_is_known_to_be_kept_though_a_copy_has_begun_to_mend_its_run`.

**Cost.** One more request after each such answer.

**Other ways.** A copy could get a folder of its own, but then an owner at the quota could not mend the run.
