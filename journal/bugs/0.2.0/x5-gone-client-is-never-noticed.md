# X5. A service that only wrote never learnt that its client had left

**Found by.** The tester of real services.

**How it showed.** Its writes succeeded for ever, and nobody else was served.

**The cause.** The notice waited for a `recv` that never came.

**The fix.** A write takes in waiting messages when the window is full, and after 16 writes with no wait. For standard output that
is 1,024.

**Tests.** `a_program_that_only_writes_learns_that_its_client_has_left`.
