# S13. Prometheus holds the key to etcd

**How it showed.** It was found by reading. The shipped `prometheus.yml` read etcd's metrics with a host's certificate. Etcd asks for nothing more before it lets a
client write tokens and readers, and the threat model does not trust Prometheus.

**The cause.** Etcd serves its metrics on its client port.

**The fix** (`etcd/metrics.rs` in the launcher). Each member's supervisor serves them on the host's last port, over TLS, for a token that opens nothing else.
The token is a hash of the store's key, so no host config had to change.

| option, set aside by reasoning | why not |
|---|---|
| Etcd's `--listen-metrics-urls` | With TLS it asks for the same certificates. Without, anybody could read it and load etcd, and it would be our only connection in the clear. |
| Through a node | A node cannot check a token while etcd has no quorum, which is when these metrics matter. |

**The tests.** `a_cluster_has_every_series_that_the_rules_and_the_dashboard_read` gives a real Prometheus no certificate or key. `strangers_are_refused` tries a wrong token.

**The cost.** Operators must run `cluster init` again and change Prometheus's files. The old way works until they do. Storage daemons have 20 ports in place of 21. The token cannot be rotated.
