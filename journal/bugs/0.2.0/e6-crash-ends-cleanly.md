# E6. A crash gave unread clients a clean end

**Found by.** The tester of the recorder's fixes.

**How it showed.** A client that was never accepted saw the same end as after a delivery.

**The cause.** Its bytes were in the guest, and only an orderly exit sent `abort`.

**The fix.** The kit closes its sockets at an exit, so the recorder can tell a crash, and then resets each unanswered client. A
client's socket is also set to reset until the guest first serves it, which covers a kill.

That left a client that had been answered before. Resetting every unanswered client would cost two system calls a request, miss a
pipelined one, and reset a client whose bytes were all read. So the kit tells the recorder which sockets have unread bytes, before the
program writes, waits, or ends a time slice. The recorder does the same for bytes that wait for a busy guest. A request that is read
at once costs nothing, and one that waits costs two outputs and two system calls.

**Tests.** `a_client_that_was_never_accepted_is_reset_by_a_crash_or_a_kill`, `a_client_whose_later_bytes_are_unread_is_reset_by_a_kill`,
`a_kill_resets_just_those_peers_whose_bytes_are_unread`.
