# S4. Many terms hang or end a node

**How it showed.** Sixty queries of 14,000 terms kept a node busy on 494 threads after their token was revoked. Eight on a forged index of 450,000 blocks silenced a node until its watchdog ended it.

**Cause.** `Recording::extent` tested every term against every block on a thread of the runtime, and against every event of twelve blocks on threads that outlived the request.

**Fix.** `engine/recording/src/terms.rs` tests a term only on the events that it names. If that would still make over two million tests for a block, or for the list of blocks, neighbouring terms
are merged. An extent is an estimate whose span must cover the selection, so that is safe. No piece of planning now takes much over 10 ms, none runs on the runtime's threads, and large blocks share 32 MiB,
which a thread holds until it ends. The node's door (O1) shares planning among users.

**Test.** `engine/recording/tests/recording/index.rs` `many_terms_that_fit_everywhere_are_merged_and_those_that_name_events_stay_exact`. It checks the merging and not a time. The old code counted exactly, in 8 s.

**Cost.** More than eight terms that can all fit one full block are planned as if they selected a little more. Answers do not change.
To make room for the 32 MiB, a node keeps 1/40 of its memory for chunks, where it kept 1/32.
