# R21. A guest's abort reached its peer as a clean end

**Found by.** The tester of the kit against Linux.

**How it showed.** A server sent half a reply, set `SO_LINGER` to 0 s, and closed. Its client saw a clean end.

**The cause.** The kit dropped the option, and the protocol had no request for a reset.

**The fix.** The protocol has `abort`. The kit sends it where Linux resets: for that option, for unread input and for a client
that was never accepted, at a close and at the exit. A guest that ends in a fault sends none, so the option is also set on the
recorder's socket.

**Tests.** `a_program_that_aborts_or_leaves_bytes_unread_resets_its_peer`.
