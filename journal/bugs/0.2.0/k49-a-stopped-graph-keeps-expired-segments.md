# K49. A graph that goes no further keeps its expired segments

**Mended.** It broke the guide's word that what has expired is deleted. It was a known issue, found by reading.

**Cause.** Only a follower lets go of old volumes. A graph that had stopped, or was linked only as far as somebody had asked, had none, and stayed whole until all of its span had expired.

**Fix.** At each step of the expiry, the cleaner calls a follower whose goal is the tip itself. It replays nothing, and keeps the verdict. The record says how far that has been done.

Deleting the whole graph would have been simpler, but its verdict would go too, and the run be linked in vain again and again.

**What is left.** As in a graph that grows, the last volume stays, and so do the segments since the last snapshot of the names. They go with the whole span.

**Test.** `a_graph_that_goes_no_further_loses_what_has_expired`.
