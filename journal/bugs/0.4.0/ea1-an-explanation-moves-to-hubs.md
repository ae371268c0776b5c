# EA1. An explanation that moved to hubs never ended

**Seen.** A run of CI failed `every_promise_holds_while_queries_scout`. For four minutes, every node refused one explanation with "workers kept failing while the value was followed". The bug came with hubs, after 0.4.0.

**Cause.** The logs show each of its jobs redirected, and then completed. A trail's job is prepared as a query's, and so may try hubs. Its successor is an ordinary pass, whose rows are no trail. Whether it tries depends on the load, so the campaign passed three other runs.

**Fix.** A trail tries no hubs.

**Test.** Only that campaign shows it, and only now and then. A test that forces the move is still to be written.
