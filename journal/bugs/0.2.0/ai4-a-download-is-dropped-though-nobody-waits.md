# AI4. A paused download is dropped though nobody waits

**Found by** the tester of the recorder.

**How it showed.** Beside an idle client whose last message had needed no reply, a download that paused for 6 s was reset.

**Cause.** A client counted as waiting from a read until the next write to it.

**Fix.** It counts only until the program next waits, which shows that it had nothing more to do for that client.

**Test.** `a_client_that_pauses_beside_one_whose_message_needed_no_reply_gets_every_byte`.
