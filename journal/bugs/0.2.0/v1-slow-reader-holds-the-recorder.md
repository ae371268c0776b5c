# V1 and X20. Beside a slow reader nothing was saved, and SIGTERM was ignored

**Found by.** The tester of the recorder, and that of real services.

**How it showed.** 25 s after SIGTERM the recorder still held its port, and the kill that followed lost the run.

**The cause.** The wait for room slept on the guest's thread. Saves and the stop were looked at only in `recv` and after millions
of instructions.

**The fix.** A `send` is interrupted for saves and for the end of the run, as a `recv` is. The wait accepts clients and notices
the stop, which frees the ports at once. Peers then have 4 s. Standard output is written in pieces after a `poll`. A thread for it
would have let a reply overtake its line in the log. A terminal that reports room and takes less than 4 KiB can still block a
write.

**Tests.** `a_recorder_saves_and_stops_beside_a_client_that_does_not_read`,
`a_recorder_saves_and_stops_while_nobody_reads_what_its_guest_prints_for_ever`.
