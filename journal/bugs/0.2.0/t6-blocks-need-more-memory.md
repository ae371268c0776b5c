# T6. A query that turns to blocks for lack of disk then fails for lack of memory

**Mended.** It broke P24 and P72. The tester of the engine found it.

**How it showed.** With a cache of 12 MiB and one message of 16 MiB, a query failed in 1,400 MiB that summaries answer in 800.

**Cause.** A sweep gives one event's log 30% of its memory, and a replay 80%. Blocks were never given up.

**Fix and test** are those of [T1](t1-blocks-refuse-a-miscounted-query.md).
