# R19. A closed pipe gave a socket's events

**Found by.** The tester of the kit against Linux.

**How it showed.** An empty pipe with no writer had `POLLIN`, so a loop that drained it spun.

**The cause.** Pipes and sockets shared one function.

**The fix.** Pipes have their own.

**Tests.** `a_pipe_whose_other_end_is_closed_has_its_own_events`.
