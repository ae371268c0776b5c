# L516. The guide's command could replace the last good backup

**How it showed.** It was found by reading, and not run. The guide moved each new backup over the old one. On a timer, that could happen between the loss of etcd and the restore.

**Cause.** An empty etcd looks like that of a new cluster, so its backup succeeds.

**Fix.** The guide gives each backup a name with its time, and says to restore the last from before the loss. **Test.** None, as only documents changed. **Cost.** The operator removes old backups.
