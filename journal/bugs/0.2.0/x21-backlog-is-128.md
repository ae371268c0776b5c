# X21. The backlog was 128

**Found by.** The tester of real services.

**How it showed.** Only 129 of 400 clients could connect to a busy service.

**The cause.** The recorder listened with Rust's default.

**The fix.** It asks for the host's largest. It listens before its guest does, so the guest's own number would come too late.

**Tests.** `a_burst_of_clients_can_connect_while_the_program_is_busy`.
