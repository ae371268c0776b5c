# E7. A restart beside a stalled backend threw written megabytes away (mended for backends)

**Found by.** The tester of the recorder's fixes.

**How it showed.** Of 418 records whose writes had succeeded, 12 arrived, and then a reset. Natively all arrive.

**The cause.** Writes succeeded for a window that only the recorder held. The reset that told of its loss also dropped the 4 MB
in the host's socket.

**The fix.** The window opens only while a third of that socket's buffer is free, so a large buffer takes all of it. And the kit no
longer resets a backend because a write to it was waiting.

Behind a slow link the buffer is smaller than that window. So the recorder now grants each connection a quarter of its socket's
buffer, and the kit never writes more. An answer to every write would be as exact, at two more events each. A program's only thread now
waits for a stalled client too, unless another client waits. The cost is that a long reply takes several outputs: of about 20 KB on a
new connection over a real network.

**Not mended, for clients.** Two rules forbid it. A reply that a stop has cut must end in a reset, and Linux drops a socket's unsent bytes
with a reset. And a slow client may not stall another, so beside one that waits, the only thread's write must succeed though the socket is full.
The client sees the reset in both cases. Since the recorder holds nothing for a lone client any more,
`a_reply_that_a_killed_recorder_still_held_ends_in_a_reset` now has a second one.

A second attempt looked for a way to have Linux deliver a closed socket's bytes, and then reset it. Of 3,946,560 bytes that a stalled client had yet to read:

| the socket was closed | arrived | end |
|---|---|---|
| plainly, or with `TCP_LINGER2` off | all | clean |
| with `SO_LINGER` of 0, or with unread input | 95,808 | reset |

So only a process that outlives the recorder could give both, and systemd ends those with it. A clean end would bring back E8, in which half a reply passes for the whole.

**Tests.** `a_stalled_backend_gets_all_that_was_written_before_a_stop_or_a_kill`,
`a_stalled_backend_behind_a_slow_link_gets_all_that_was_written_before_a_kill`,
`a_stalled_client_of_one_thread_gets_all_that_was_written_before_a_kill`. What is left:
`a_stalled_client_of_one_thread_gets_all_that_was_written_before_a_stop`.
