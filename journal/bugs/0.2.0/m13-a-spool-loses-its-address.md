# M13. Nothing is sent of a spool whose `spool.json` is damaged

**Found by** reading, as a variant of M13.

**How it showed.** A damaged file stopped every sender. A flipped bit that left valid JSON could name another user or upload. Without the file, the folder was no spool, and nobody mentioned it.

**Cause.** The address had one copy, and no checksum.

**Fix.** It has two copies, each with a checksum. A folder with a lock and a manifest is a spool whatever else it lacks, so `upload` names it. With no address at all it is sent only when its user names it, as a new run.
To look for its run on the cluster was rejected: replicas that begin alike cannot be told apart, and a wrong guess would end another live run.

**Cost.** One more small file. The spools of 0.2.0 have no copy. If such a one's start is on the cluster, the user must add the chunks of a download, as the message says.

**Test.** `a_spool_whose_address_is_lost_or_damaged_goes_on_with_its_own_upload`, `a_spool_with_no_address_at_all_is_named_and_is_sent_only_when_its_user_asks`.
