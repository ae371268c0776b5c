# Z6. A very slow disk was never sidelined

**Found by** the tester of the store.

**How it showed.** At 3 s a flush, no upload was acknowledged in 105 s.

**Cause.** A check in which no commit ended counted as good. And since all writes waited for that disk, its peers had no commits to compare it with.

**Fix.** A disk that has had a write for 2 s and committed none is judged by that wait. Until then the check is neither good nor bad. Beside such a disk, peers with nothing to commit have kept up.

**Test.** `a_disk_is_blamed_that_is_so_slow_that_its_peers_get_no_writes`, and the strike `slow-disk:storage`.
