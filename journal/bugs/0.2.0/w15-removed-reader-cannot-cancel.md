# W15. A removed reader could not cancel their query

**Found by** the tester of the clients.

**How it showed.** Neither the reader nor the owner could stop it.

**Cause.** The right to read was checked before `cancel`.

**Fix.** A query's user may always cancel it. Without that right, the reply has no progress, answer, kept span or failure.

**Tests.** `only_its_readers_reach_a_recording`.
