# L51. An old disk that joins without a fresh admission can undo writes (open)

**Seen.** Writes were on three hosts, and all storage hosts died. One daemon came back on an old disk without its supervisor, as on a machine that is
resumed from a snapshot of its memory. With the two hosts that had been away it served, and the writes were gone when the sound disks returned.

**Cause.** The rule of L2 is checked by a supervisor, before and during a start. Ceph lets any daemon join at any time, and acts on it at once. The same
happens to an admitted old disk whose only fellow witnesses die within about three seconds of its joining.

**Test.** `a_daemon_that_joins_on_an_old_disk_without_a_start_undoes_no_write`, expected to fail.

**Tried.** Watching the witnesses during the boot (L50) shortens the second case, and does nothing for the first.

**Left to try** (reasoned, not run).
- Keep Ceph's `noup` flag on each daemon, and lift it only for one admitted joining. Daemons that were only cut off would then have to pass the rule too.
- Let each supervisor count the seconds both on its disk and among the monitors' keys. A disk that is behind is then known to be old, and can be kept out
  until every group has been active without it.
