# X9, V8. A flow into a growing folder was `unrecorded` and complete

**Found by** the tester of real services and the tester of the recorder.

**How it showed.** For up to 30 s after a request, its backend was called unrecorded.

**Cause.** A constant said that a folder lags by 2 s. Readers see only its last length.

**Fix.** A folder is known up to its own last event, or to the time until which its recorder's pulse shows it idle. See [the rule](../../known-spans.md).

**Test.** `live_folders_name_who_got_a_value_or_say_that_they_are_incomplete`.
