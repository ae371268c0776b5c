# Ordinary programs, on an unchanged machine

**The problem.** A guest saw only bytes on channels. A small `poll` server sent no greeting, since it never learnt of a
connection, and refused its eighth client, since it never learnt of a close. It could not time out either.

**The options.**

| | cost |
|---|---|
| new calls in the machine | a new specification, and changes to the interpreter, the native code, the oracle and the recording's format |
| a header in front of every message | every existing guest and traffic file changes, and an event's offsets are no longer those of the client's bytes |
| a control channel, which a guest must ask for | two or three more events for each wait |

We chose the control channel. Notices are inputs and requests are outputs, so nothing that replays or traces knows of them, and
the built-in guests are byte for byte what they were. They are text, so that `contrail events` shows them with no decoder.

A timeout is relative and applies to one `recv`. An absolute time would be late whenever the host's clock is set back, because the
run's clock then stands still.

**Flow control.** The machine has one queue, so a program that waits for one client must buffer all the others. Without `pause`,
a client that the program does not read could fill the guest's heap. With it the client is held back by TCP, after 256 KiB and
what the recorder had queued.

**A busy program.** `poll` need not receive when something is ready, and a connection is always writable, so a server that
asks for `POLLOUT` would never see a new client. Receiving on every call adds two events to each; we receive on every eighth.

**C++.** Debian has no libstdc++ for RV32IM. Going through WebAssembly and `wasm2c` works, but leaves `explain` with the
generated C in place of the source. Zig's libc++ takes a minute to build. libc++'s headers alone, compiled by the same GCC with
70 lines of ours, build the example in under two seconds and keep its debug information. The price is no exceptions and no iostreams.

**Wrong guesses.** We took libc++'s ABI version 2 from Debian's configuration; its string uses an extension that only Clang has.
We put our headers on the system path, where picolibc's own `dirent.h` and `termios.h` came first, and neither compiles.
