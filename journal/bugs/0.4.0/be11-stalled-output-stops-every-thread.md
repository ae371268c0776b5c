# A stalled standard output stopped every thread

**Found by** the tester of the recorder.

**How it showed.** With `--stdio`, a logging thread whose pipe was full kept the service from answering any client.

**Cause.** The guest took the write for done, so the recorder could only hold up the whole guest.

**Fix.** [A print now gets its outcome](be2-printed-order-is-confirmed-and-lost.md), and only its thread waits for room. A terminal that shows room and then blocks within a write still holds up all threads.

**Test.** `a_stalled_reader_holds_up_only_the_printing_thread_and_then_gets_each_line_once`.
