# A blocking write blocks, and a stop is a kill

**The problem.** A client that paused for 6 s got 128,000 of 33,554,432 bytes, where the native server gave it all. At a stop, a stalled client got a reset, and lost bytes whose writes had succeeded.

**The cause.** The kit promised that a slow client stalls no other, which Linux does not give a program with one thread and blocking writes. To keep that, the kernel guessed whether another client was owed a reply.
If so it let the write succeed, and the recorder dropped the slow client after two seconds. Three rounds refined the guess, and each left a case.

**The fix** removes the promise for programs, and four guesses with it.

| the guess | now |
|---|---|
| whether another client waits | A write waits for room in the host's socket. The recorder drops a slow client only for a bare guest, which also mends guests of older kits. |
| whether a stop has cut a reply, and so must reset its client | Sockets are closed as when a process ends. The client goes by its protocol's framing, as it must natively. |
| whether a read that the stop fails had brought half a message | No read fails. The program is ended at its next wait, as if by `SIGKILL`. |
| whether a crashed program had read a client's last bytes | The kernel says so as soon as they are read. |

**A wrong first plan.** The third guess was to stay, since it kept a stop from committing half an upload. But it took "written to since the last read" for "whole", so a server that acknowledges each part still committed the half.
A test even demanded that, under the name of saving its state. Natively such a program blocks until it is killed.

**The cost.** A program that handles `SIGTERM` but then waits for an idle client no longer gets to finish, just as on Linux. After a crash, a client whose bytes had come in the last moment and were partly read can see a clean end where Linux resets.
Telling the recorder of every partial read would add two events to most requests.

**Tests that are gone,** since they demanded the old behaviour:

| gone | in its place |
|---|---|
| `a_client_that_keeps_another_waiting_is_reset_with_a_warning` | `a_client_that_keeps_another_waiting_gets_every_byte` |
| `a_stalled_client_does_not_hold_up_one_whose_request_the_program_has_slept_on` | `a_client_that_pauses_gets_every_byte_before_one_whose_request_the_program_has_slept_on` |
| `a_reply_that_goes_on_after_sigterm_and_never_ends_is_reset` | `a_reply_that_goes_on_after_sigterm_and_never_ends_loses_no_row` |
| `a_handler_of_sigterm_can_still_send_and_then_every_connection_fails` | `a_handler_of_sigterm_can_still_send_and_then_the_program_is_killed` |
| `a_program_can_save_its_state_after_the_stop_has_failed_an_idle_client` | `a_stop_does_not_make_a_program_commit_half_of_an_upload_whose_parts_it_acknowledges` |
