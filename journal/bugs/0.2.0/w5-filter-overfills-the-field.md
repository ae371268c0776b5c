# W5. A filter made `--field` fail

**Found by** the tester of the clients.

**How it showed.** "The field takes more than the limit", for five matching events.

**Cause.** A channel's value was freed only when its last event was asked about.

**Fix.** It is freed once the search has passed that event.

**Test.** `the_fields_of_events_that_a_filter_leaves_out_take_no_room`.
