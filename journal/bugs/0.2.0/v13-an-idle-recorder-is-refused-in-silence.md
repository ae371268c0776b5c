# V13. An idle recorder that is refused says nothing

**Found by** the tester of the recorder.

**How it showed.** An idle service's token was revoked. The recorder printed nothing, and its run expired.

**Cause.** The task that sends heartbeats dropped every error.

**Fix.** A missed heartbeat makes the sender check the cluster, the user and the upload again, as after a failed save. So an idle recorder warns of an outage, a refusal or a deletion, and every ten minutes after that. One whose run was deleted prints no ID at its end.

**The run still aged,** since the cluster believes no heartbeat with a refused token. It must not (P65), and sparing every run whose token has ended would keep dead ones for good. So an upload's ID now follows from a random key in its spool, and a refused recorder shows that key to `POST /v1/keep-alive`. That only begins a growing run's age again.

**Cost.** One route that needs no token. At first it asked etcd, for up to 50 keys a second, which let a stranger load etcd (P63). Now it only sets a flag in memory, and each node renews the flagged runs at its own pace: it reads the catalog eight times in a retention, and at least every ten minutes. A recorder whose user has left keeps its run until somebody stops it, or deletes the run.

**Test.** `an_idle_recorder_says_that_it_is_refused`.
`a_key_keeps_its_own_run_from_expiring_and_only_while_that_can_grow` has the cluster's side.
