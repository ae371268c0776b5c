# With `--out`, a crash lacked the words to alert on

**Found by** the tester of the recorder.

**How it showed.** The guide says to alert on `THE GUEST CRASHED`, and with `--out` those words never came.

**Cause.** Only the path through a spool printed them.

**Fix.** The guest's end is [told in one place](be8-crash-after-a-full-disk-is-not-told.md), whatever the destination.

**Test.** `the_recorder_of_a_crashed_service_saves_its_run_and_fails` now asks for the words.
