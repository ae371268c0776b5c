# AI3. The stop of a busy guest drops what a slow backend had yet to read

**Found by** the tester of the recorder.

**How it showed.** Of 500,000 bytes whose write had succeeded, 127,973 arrived, and then a reset.

**Cause.** A guest that did not exit in time had all its connections reset, and a reset drops what the host's socket holds.

**Fix.** Only clients are reset. A backend gets what Linux gives it when a process is ended.

**Test.** `a_stalled_backend_gets_all_that_was_written_though_the_program_computes_through_the_stop`.
