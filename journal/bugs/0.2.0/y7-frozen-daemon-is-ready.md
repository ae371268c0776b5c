# Y7. A hung daemon was `ready` for good

**Found by** the tester of the operator's tools.

**How it showed.** Two minutes after SIGSTOP, a storage daemon, gateway, monitor and member of etcd were all `ready`, so no alert could fire.

**Cause.** A supervisor kept its last state when it got no answer, and never asked a gateway again.

**Fix.** `ready` lapses after 30 s unless it is renewed, and `status` then says `stalled`. That covers a hung supervisor too. A gateway renews it by reading the bucket, and a member of etcd by a linearizable read. A monitor and a storage daemon renew it by their own word, since their peers vote them out if they do no work.

**Cost.** Gateways are not ready while the store is down. Each has a request every 3 s.

**Test.** `a_frozen_daemon_of_any_role_is_not_ready`.
