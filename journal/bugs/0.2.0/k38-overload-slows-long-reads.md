# K38 and AS2. Overload slows linked queries of several seconds

**Open, after attempts.** [The measure of overload found it](../../overload-measured.md). It breaks P6.

**Cause.** At three times the full load, only three more wide reads of 5 s come while the first runs. That also happens at half the load, where under 1% may be refused.

**Attempts.** A read waited longer for its verdict, so that more of the crowd would show, and a smaller crowd counted as overload. Waits are the simulated median and 90%, in seconds. None refused anything at half the load.

| verdict within | overload is | full load | three times that | a burst of four |
|---|---|---|---|---|
| 4 s, as it is | four others for 4 s | 8.7, 13.9 | 14.5, 27.5 | 11.9, 18.5 |
| 8 s | the same | 8.1, 12.2 | 13.6, 23.9 | 11.2, 18.5 |
| 12 s | three others for 5.5 s | 8.1, 12.2 | 12.9, 22.2 | 11.0, 16.4 |
| 12 s | two others for 4 s | 8.1, 12.2 | 10.8, 17.1 | 10.6, 15.7 |
| 12 s | two others for 2 s | 7.8, 11.7 | 10.3, 17.0 | 10.6, 15.7 |

The best is still a third slower, so none was kept. Probably the second read is to blame: it is accepted as soon as the first has fewer parts left than there are cores, before any crowd has come.

**The first seconds (AS2)** miss on 8 of 24 seeds. The waits at three times the load are 6.5 to 12.7 s on all seeds, and those at the full load, of which there are 13 a seed, 4.9 to 19.8 s.
The seeds that miss are those whose full load was lucky, at 8 s or less. No change was tried for that alone.

**Tests,** expected to fail: `overload_does_not_slow_wide_linked_queries_of_five_seconds` and `the_first_seconds_of_an_overload_slow_linked_queries_on_no_seed`.
