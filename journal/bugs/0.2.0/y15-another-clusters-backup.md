# Y15. `restore` took another cluster's backup

**Found by** the tester of the operator's tools.

**How it showed.** The other cluster's tokens then opened this one.

**Cause.** A backup named no cluster.

**Fix.** It has the cluster's ID, and another's is refused before any write. One without an ID is taken only by an etcd that has lost its data.

**Cost.** A foreign backup of an earlier release still gets into an etcd that was lost. The format's number stays, and earlier releases pass over the field.

**Tests.** `another_clusters_backup_is_refused_and_a_nameless_one_needs_a_loss`.
