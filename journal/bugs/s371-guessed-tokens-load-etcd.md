# S371. Guessed tokens loaded etcd

**How it showed.** Two connections that guessed tokens at one node took etcd from 0.09 cores to 0.38, and at four nodes to 0.63.

**Cause.** A token that a node's copy lacks may have been issued a moment ago, so the node asks etcd. It made one such call at a time, but with no pause.

**Fix.** For such a token it reads no sooner than 50 ms after its last read. All who wait share that read.

**Test.** `cluster/node/src/tokens.rs` `guessed_tokens_make_a_node_read_etcd_only_so_often`, which failed before.

**Cost.** The first request with a new token may wait 50 ms.
