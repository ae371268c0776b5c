# K19. Gaps in the audit log (partly mended)

**Found by** reading. The reader of the tests that became looser added the count of repeats.

**How it showed.** The entries of uploads and of most refusals were lost with their node's disk. A node whose disk failed, or took over half a second, lost the counts of repeats with a mere kill.

**Cause.** Only reads went to etcd, and a response never learnt whether the disk had taken its entry.

**Fix.** Every entry goes to etcd. Uploads and refusals wait for it, but are answered if it fails. A token's chunks share one entry in each round, and so do its 429s and 5xx for one route and recording, which do not wait.
If the disk has not taken an entry, etcd gets its count too, within the user's allowance. Whoever recovers the entries subtracts what the disk had.

**What stays open.** Counts are lost if a sound disk is destroyed: to keep them takes a commit for each poll of a status, which P67 and P322 forbid. No fix can bring an entry into a store that is slow within five seconds.
A lost node's entries reach the bucket within a minute, or as soon as an administrator reads the log.

**Cost.** An upload's first chunk in each round, each other request of an upload, and each refusal wait for one commit. The allowance bounds these at about 80 for a user in four seconds.

**Tests.** `uploads_refusals_and_counts_stay_in_the_log_when_their_machine_is_destroyed`, whose last assertion is expected to fail.
`a_node_that_is_killed_stores_its_entries_when_it_is_back` excused a slow disk. It no longer does, and runs a second time on a disk that fails.
