# T1. A query that turns to blocks fails if its sources were estimated too low

**Mended.** It broke P24, P25 and P248. The tester of the engine found it.

**How it showed.** One client's 6,000 bytes in a run of five million messages gave "more than 4096 sources or sinks would each need a sweep", with a small cache.

**Cause.** The count came from a sample of the index, and was trusted as a bound. And blocks, once chosen, were never given up.

**Fix.** Blocks that prove over budget give way to summaries, for good, unless summaries have already filled the disks. Counting exactly would have mended this case and not [T6](t6-blocks-need-more-memory.md).

**Cost.** The pass begins again, and its summaries may pass `summaries_per_query`, though not the workers' room.

**Test.** `blocks_that_meet_too_many_sources_give_way_to_summaries`, which failed with that message before the fix.
