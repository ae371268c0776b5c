# A closed port still took clients

**Found by** the tester of the recorder.

**How it showed.** A server closed its listener. New clients could still connect and send, and then waited for ever. Linux refuses them.

**Cause.** The recorder treated a port that the guest had closed like one that it had not opened yet, whose clients wait.

**Fix.** It resets the clients of a closed port. The host's listener stays open, so that the guest can listen again. So a client sees a reset, where Linux refuses it.

**Test.** `a_port_that_the_program_has_closed_turns_clients_away`.
