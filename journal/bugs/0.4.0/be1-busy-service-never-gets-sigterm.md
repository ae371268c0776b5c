# A busy service never got its SIGTERM

**Found by** the tester of the recorder.

**How it showed.** A service passes its confirmed orders on when it gets SIGTERM. Recorded and stopped while a worker computed, or while requests waited, it never ran its handler. The backend got nothing, and the recorder exited with 0.

**Cause.** The kit's scheduler sent the signal only once every thread waited, and a single thread that never waited did not read the notice `stop` at all. The recorder took a guest that it had to end for one that had stopped in order.

**Fix.**

- The kit sends the signal when it reads the notice, and looks for notices at the end of every time slice. The recorder puts `stop` ahead of the messages that wait.
- A slice was 16,384 calls, which is minutes for a program that computes between its calls. So in live traffic it also ends after 50 ms. The kit checks that once in 16 system calls, and more often in a slow program. At first it read the clock for that, and [now it asks the recorder](da8-why-blames-the-kits-clock.md).
- A signal that is found at the start of a system call interrupts that call. If its handler ran first, a loop such as `while (!stopping) read(...)` could block for good.
- The four seconds begin when the guest is told. The traffic no longer ends after one second of CPU, which a busy worker used up while the main thread was still finishing.
- A guest that is ended by force is reported, and the recorder exits with 1. That also covers guests of 0.4.0's kit, which still get the signal late or never.

A look for traffic after every 64 system calls would have needed no clock. It was not built: each look first tells the recorder of every connection with unread bytes, which would add two events and two system calls to each request of a server with many clients.

**Cost.** Each check is two more events. A busy program records another two in each slice. Services must be linked again.
A loop with neither calls nor atomic operations still cannot get a signal, since the machine has no interrupts. It is ended by force, and reported.

**Tests.** `as_on_linux/stops.rs`, and `a_guest_that_computes_after_the_stop_keeps_its_traffic_for_four_seconds`.
