# X4. A slow backend got 14 of 32 MB, and every write succeeded

**Found by.** The tester of real services.

**How it showed.** A service with one thread exported to a backend that read 5 MB/s.

**The cause.** The only thread ignored the window on every socket. The recorder gave any peer up after 2 s if a second connection
existed, and closed it cleanly.

**The fix.** A dialled socket obeys the window, and the recorder never gives one up, which also mends older guests. A client is
given up only while another client really waits: one that is new, has unread or unanswered bytes, or is paused. It then gets a
reset, and the user a warning. The recorder cannot see the kit's queue of unaccepted clients, so the kit pauses one of them to say
so. Counting every silent client as waiting would have needed no such hint, but would drop a slow client beside an idle one. A
client that expects no answer to its last bytes still counts as waiting. The cost: a deaf backend now holds such a service up, as
on Linux.

**Tests.** `a_backend_that_pauses_gets_every_byte_while_a_client_waits`,
`a_client_that_pauses_beside_idle_connections_gets_every_byte`, `a_client_that_keeps_another_waiting_is_reset_with_a_warning`.
