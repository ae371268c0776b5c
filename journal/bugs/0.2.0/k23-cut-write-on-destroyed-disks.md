# K23. A cut write whose only disks are destroyed holds the store up (open)

**Found by** our own tests, as [S642](../s642-a-cut-write-on-destroyed-disks.md).

**How it showed.** An object of the index stays unfound, and no gateway starts.

**Cause.** The old daemons stay in the map as down, and may have the write.

**Not mended by itself, and it must not be.** An empty folder may be a disk that is not mounted. If the third disk is old, the write was acknowledged, and a revert would lose it.
The store now says what it needs, and the manual's cure no longer depends on our own rule for a revert, which had held it back in one store of two.

**Test.** `a_write_that_reached_only_two_disks_which_return_empty_holds_nothing_up` expects the outage, and then carries out the cure. Its set-up now checks that the write was cut, where it used to try five times.
