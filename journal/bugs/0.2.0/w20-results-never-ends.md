# W20. `results` never ended on a thin link

**Found by** the tester of the clients.

**How it showed.** At 30 KB a second it began one row again every 1.6 s.

**Cause.** A ping's reply waited behind the answer's own bytes, and its timeout ended the connection.

**Fix.** If a second connection in a row breaks while bytes are arriving, the stream goes on over a connection with a long timeout. Races and the limit of silence still find a frozen node. A first try asked the error whether it was a timeout, which the body of a response is not told.

**Test.** `an_answer_and_a_search_end_over_a_thin_link`.
