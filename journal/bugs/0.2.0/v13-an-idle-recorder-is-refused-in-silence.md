# V13. An idle recorder that is refused says nothing

**Found by** the tester of the recorder.

**How it showed.** An idle service's token was revoked. The recorder printed nothing, and its run expired.

**Cause.** The task that sends heartbeats dropped every error.

**Fix.** A missed heartbeat makes the sender check the cluster, the user and the upload again, as after a failed save. So an idle recorder warns of an outage, a refusal or a deletion, and every ten minutes after that. One whose run was deleted prints no ID at its end.

**Not mended.** The run still ages while its token is refused, since the cluster believes no heartbeat with such a token.

**Test.** `an_idle_recorder_says_that_it_is_refused`.
