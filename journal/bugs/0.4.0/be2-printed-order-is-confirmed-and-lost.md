# A write to standard output succeeded, and its bytes were lost

**Found by** the tester of the recorder.

**How it showed.** With `--stdio`, a collector printed each order, checked the write, and confirmed the order. It confirmed lost orders when the pipe's reader had left, when the disk was full, and when it was stopped while the reader was behind.
After a full disk, its output stayed dead.

**Cause.** The kit gave a standard stream endless room, so a write returned before the recorder had tried it. A failure came as a later notice, and closed the stream for good. At a stop, the recorder dropped the bytes that it held, and then let the guest's replies go out.

**Fix.** A print is now a request `change print`, like a write to a writable file, and the guest's next input is its outcome. The recorder writes only if `poll` shows room, and the kit sends no more than `PIPE_BUF` at a time, so the write does not block.
If there is no room, the thread waits for the notice `room` as it would for a socket. So signals, `poll` and `O_NONBLOCK` work, and other threads go on. Reruns already knew how to answer a `change`, and now also give a changed guest the room that a slow reader denied the recorded one.

The other design was to let the recorder keep a blocked write, and tell its outcome later. A signal or `O_NONBLOCK` would then have to take the bytes back.

A guest that does not ask, which is a bare one or one of 0.4.0's kit, is still held up as a whole. If a stop drops its bytes, nothing that it sends afterwards reaches a peer, and the recorder exits with 1. It still learns too late of a full disk or a reader that has left.

**Cost.** A print is three events in place of one, and two more `poll` calls. A program that only prints 300,000 lines took 1.3 to 1.5 s in place of 0.7 to 0.8, and stored 1.9 MB in place of 0.9 (three alternating runs of a debug build, on a busy machine). A write of over 4 KiB becomes several outputs. A write that fails is recorded too. Services must be linked again.

**Tests.** `as_on_linux/standard_output.rs`.
