# L50. An old disk could join after its fellow witnesses had died

**Seen.** Writes were on three hosts. One of them was admitted on an old disk, and the other two died while it booted. Two hosts that had been away booted
beside it. Its supervisor let it go on joining.

**Cause.** The supervisor looked at the witnesses only after the daemon had joined, and then waited 8 s more. With the two others the groups go active at once,
and after that nothing counts as missing. L51's test shows that the writes are then lost.

**Fix.** At first it looked twice a second while the daemon booted, which missed witnesses that died in the last three seconds. The fix of L51 has replaced that.

**Test.** `an_old_disk_does_not_join_once_its_fellow_witnesses_have_died`.
