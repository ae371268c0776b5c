# AI9. A client's short pauses add up for ever

**Found by** the tester of the recorder.

**How it showed.** A client that was 0.7 s late for each large reply lost its fourth.

**Cause.** The time for which it had kept others waiting was never set back.

**Fix.** It is, whenever the client has taken all that the recorder held.

**Test.** `a_client_that_has_caught_up_is_forgiven_its_pauses`.
