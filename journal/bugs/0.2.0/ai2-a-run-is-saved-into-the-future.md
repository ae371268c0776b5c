# AI2. A run counts as saved into the future

**Found by** the tester of the recorder.

**How it showed.** A recorder's clock was an hour ahead for 5 s. The run was later cut off, and a search of it was `complete`.

**Cause.** The catalog took the time of a report of idleness unchecked.

**Fix.** A time that is over 20 s ahead of the node's counts as the node's. The cost: flows through an idle service whose clock stays that far ahead are incomplete until the node's clock has passed its last event.

**Test.** `a_recorder_whose_clock_is_ahead_does_not_make_its_run_saved_into_the_future`.
