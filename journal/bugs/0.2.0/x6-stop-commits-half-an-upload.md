# X6. A stop made the service commit half an upload

**Found by.** The tester of real services.

**How it showed.** At SIGTERM, a client had sent 5,000 of 10,000 bytes. The service committed and acknowledged them.

**The cause.** The kit gave every input a clean end when the traffic ended, and the recorder went on sending.

**The fix.** The notice `stop` tells a stop from the end of a traffic file. The program exits, or gets its SIGTERM and 4 s to
finish. Then its reads fail. If one of those may have cut a message, its writes fail too, since many programs treat an error like
an end. In that case what an older guest writes resets its connection. The first fix was stricter, and lost what services saved at
SIGTERM (E1). Connections that are idle at the stop get a clean end, as when Linux ends a process. One to which the program was
waiting to write gets a reset.

**Tests.** `a_stop_does_not_make_a_program_commit_half_of_its_input`,
`a_handler_of_sigterm_can_still_send_and_then_every_connection_fails`, `what_an_older_guest_sends_after_the_stop_reaches_nobody`.
