# X10. A paused download lost its tail

**Found by.** The tester of real services.

**How it showed.** A client paused for 40 s after the server had closed, and got too few bytes and a clean end.

**The cause.** The recorder dropped a closed connection's bytes after 30 s.

**The fix.** It waits six minutes, which by our reading is longer than Linux does, or one minute once the guest has exited. Then
it resets, and warns. A socket has `SO_LINGER` of 0 s for as long as the recorder holds bytes for it, so even a killed recorder
gives a reset. The cost: a deaf client delays the recorder's exit after its guest's by a minute, where it was 2 s. The port is
free and the run is saved before that.

**Tests.** `a_download_that_pauses_for_long_after_the_close_keeps_its_tail`,
`a_reply_that_a_killed_recorder_still_held_ends_in_a_reset`.
