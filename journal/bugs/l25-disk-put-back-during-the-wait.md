# L25. A good disk that is put back under a waiting guard is deleted

**How it showed.** Two members had acknowledged 100 writes. One lost its disk, and the other started on an old one and waited. Its good disk was then put back.
The members went on without an operator, with 0 of the 100, and the good disk's store was deleted.

**The cause.** A waiting guard read its disk once. Only a leader, or a member with a lost disk, read it again.

**The fix** (`guard/stamp.rs`). A waiting guard's report is tied to the inodes and change times of its data folder, which are compared for every caller.
If they differ the guard is silent, so nobody goes on without it. It draws a new ticket, and reads the disk once that has stood still for 2 s.

**The test.** `a_good_disk_that_is_put_back_during_the_wait_counts` (`rejoin.rs`, for both programs).

**The cost.** A waiting guard lists its data folder for each report. A copy into the folder that stalls for over 2 s is read half done, so stop the member before copying a store.
