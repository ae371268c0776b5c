# X1 and R2. A reset read as a clean end

**Found by.** The tester of real services, and that of the kit against Linux.

**How it showed.** An origin was reset halfway through a reply. Unmodified nginx answered 200 with half of the body, and cached
it.

**The cause.** The kit took the notice `reset` for `eof`, and set no error.

**The fix.** A reset sets `ECONNRESET`, which `read`, `poll` and `SO_ERROR` show after the last bytes. The error is cleared only
by a call that returns it, since `MSG_WAITALL` or `readv` would otherwise swallow it. A reset after a clean end is `EPIPE`, as on
Linux. The same mistake was in three more places: a read error of standard input was `eof`, a failed standard output was ignored,
and a client beyond the limit of connections got a clean end. A guest must be rebuilt to see a reset.

**Tests.** `a_reset_is_an_error_after_the_last_bytes_and_a_half_close_is_none`,
`nginx_serves_files_and_proxies_and_a_header_is_traced_to_its_line`.
