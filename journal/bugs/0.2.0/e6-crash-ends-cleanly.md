# E6. A crash gave unread clients a clean end

**Found by.** The tester of the recorder's fixes.

**How it showed.** A client that was never accepted saw the same end as after a delivery.

**The cause.** Its bytes were in the guest, and only an orderly exit sent `abort`.

**The fix.** The kit closes its sockets at an exit, so the recorder can tell a crash, and then resets each unanswered client. A
client's socket is also set to reset until the guest first serves it, which covers a kill. Doing that for every request would cost
two system calls each, so after a kill a client that was answered before still sees a clean end.

**Tests.** `a_client_that_was_never_accepted_is_reset_by_a_crash_or_a_kill`. What is left:
`a_client_whose_later_bytes_are_unread_is_reset_by_a_kill`.
