# L514. At `lengths_per_user`, a run that had to be stopped lost all since its last length

**How it showed.** A tester of the fix of [L407](l407-a-refused-length-kept-back-the-end.md) found it, on the running system. A piped run met the limit, and then its producer died within a message.
The cluster kept 10 of 30 inputs, and the recorder went on trying. The rest had not been acknowledged.

**Cause.** The last manifest of such a run is cut short, so the catalog took it for one more length.

**Fix.** A recorder that will send no further manifest says so, with `?last=true`. If there is no room for that length, it ends the run, as a whole manifest would.

**Tests.** `quota.rs` `a_last_length_for_which_there_is_no_room_ends_its_run`; `always_on.rs` `a_run_is_saved_up_to_a_flaw_in_its_traffic_though_no_further_length_fits`.

**Cost.** One more parameter in the API, which nodes of 0.1.0 ignore.
