# E7. A restart beside a stalled backend threw written megabytes away (mended for large buffers)

**Found by.** The tester of the recorder's fixes.

**How it showed.** Of 418 records whose writes had succeeded, 12 arrived, and then a reset. Natively all arrive.

**The cause.** Writes succeeded for a window that only the recorder held. The reset that told of its loss also dropped the 4 MB
in the host's socket.

**The fix.** The window opens only while a third of that socket's buffer is free, so a large buffer takes all of it. And the kit no
longer resets a backend because a write to it was waiting. With a buffer under about 1.5 MB, as on a slow link, the recorder can
still hold up to 512 KiB. A stop or a kill then loses those and the buffer, with a reset. An exact fix needs an answer to
every write, which we did not try. A client of a program's only thread can lose 4 MiB and one write in the same way, since that
thread ignores the window so as not to stall other clients.

**Tests.** `a_stalled_backend_gets_all_that_was_written_before_a_stop_or_a_kill`. What is left:
`a_stalled_client_of_one_thread_gets_all_that_was_written_before_a_stop`.
