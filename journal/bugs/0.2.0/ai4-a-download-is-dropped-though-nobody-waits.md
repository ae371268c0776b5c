# AI4. A paused download is dropped though nobody waits

**Found by** the tester of the recorder.

**How it showed.** Beside an idle client whose last message had needed no reply, a download that paused for 6 s was reset.

**Cause.** A client counted as waiting from a read until the next write to it.

**First fix.** It counted only until the program next waited. The tester of the fixes then hung a client whose request the program had slept on, behind a stalled one (AJ1).

**Fix.** It counts until the program polls with no timeout, and again if a backend has been written to since. A program whose loop has a timeout, or that uses backends, still drops such a download: nothing shows that it owes no reply.

**Test.** `a_client_that_pauses_beside_one_whose_message_needed_no_reply_gets_every_byte`.
`a_stalled_client_does_not_hold_up_one_whose_request_the_program_has_slept_on`.
