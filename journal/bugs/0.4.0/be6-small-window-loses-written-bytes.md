# A client with a small window lost written bytes at a stop

**Found by** the tester of the recorder.

**How it showed.** A paused client with a receive buffer of 4 KiB got 4,368 of 65,536 written bytes, and a reset. With `tcp_notsent_lowat` set on the host, so did an ordinary client.

**Cause.** The recorder told the guest that a writable socket takes a quarter of its buffer. Linux charges the buffer about a kilobyte for each segment, so with small segments it takes less, and the host's mark limits it further. The recorder held the rest, and had to reset the connection when it ended.

**Fix.** The room is now the count of segments, of the socket's present size and with their overhead, that fit into the third of the buffer that a writable socket has free. The recorder also lifts the low-water mark on its own sockets.

This is still a bound that is computed, and not an outcome. A host that is short of socket memory can refuse bytes within it, and the peer then gets a reset and the user a warning. An outcome for each write, as prints have, would end that, at three events for each reply.

**Cost.** Over Ethernet the room is about a sixth of the buffer in place of a quarter, so a long download has more `sent` notices. The host's `tcp_notsent_lowat` does not apply to a recorded service.

**Tests.** `a_stalled_client_with_a_tiny_window_gets_all_that_was_written_before_a_kill` and `a_stalled_backend_gets_all_that_was_written_though_the_host_limits_unsent_bytes`.
