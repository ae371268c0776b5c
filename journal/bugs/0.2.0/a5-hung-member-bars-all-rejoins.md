# A5. One member of five with a hung disk kept every restarted member out

**Found by** the tester of the promises.

**How it showed.** A restarted member crashed at each start, and the next restart lost the quorum.

**Cause.** An empty member checks the list of members against the first peer that answers. The hung one answered with an old list.

**Fix.** A guard ends a daemon that answers its peers and fails five requests in a row, if the others have a quorum. It then rejoins. The first attempt looked only at a daemon that claimed a quorum, but this one no longer tells its clients even that.

**Test.** None of ours, since it needs a disk that hangs. It was tried with strace.
