# K4. Every busy service goes unrecorded after ten days

**Found by** reading.

**How it showed.** With default settings the manifest filled, and the recorder said `RECORDING STOPPED`.

**Cause.** A crowded manifest dropped its older half only under an order of retention, and by default there was none.

**Fix.** With no advice, the sender gives an order that finds nothing old. So a manifest that is three quarters full drops half of what the cluster has acknowledged, and the cluster deletes nothing. A live run takes a key each day for that; a pipe does not, since its ID must not depend on the clock. One run may now have as many lengths as `lengths_per_user`.

The notice calls the part that is left out expired, since a manifest does not say why it begins later. It now adds that earlier IDs cover that part, unless retention has deleted it.

A recording that has stopped for another reason [begins again](k4-a-stopped-recording-stays-stopped.md).

**Test.** `without_retention_a_full_manifest_may_drop_what_the_cluster_has_acknowledged`, with the older `a_run_under_retention_never_fills_its_manifest` and `what_a_recorder_drops_unasked_stays_until_it_is_old_and_by_default_for_good`. No run has filled a real 32 MiB manifest on a cluster.
