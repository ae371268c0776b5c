# A follower that began late took all memory for clean

**How it showed.** `a_graph_tells_with_no_replay_whether_an_output_has_expired_sources` failed once, while a follower's steps were being moved to threads.
The graph said that an output had no expired source, and the oracle showed one. The bug was in 0.3.0 too. The rows of an answer were right, since expired inputs are no sources.

**Cause.** A graph that begins after some of its run's inputs gives every location the key 0, which stands for "unknown". The names learn that from the header of their first epoch.
But a follower tells its logger which words are clean *before* it logs that epoch. The names were still empty then, so it called every word clean, and the logger remembered each until it was overwritten.

The older test looks only at the last twenty outputs, which a second follower links, and so seldom met a value of the first.

**Fix.** Names that begin within a run say nothing about clean words until they have named an epoch. The graph's format has a new version, so the graphs that may be wrong are linked again.

**Test.** `a_follower_that_begins_late_takes_no_unknown_word_for_clean` compares every output with the oracle. It failed on its first case before the fix.
