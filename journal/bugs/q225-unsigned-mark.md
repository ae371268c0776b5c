# Q225. A reader was refused though a witness could have vouched for etcd

**How it showed.** By reading the fix of [S111](s111-default-reader-without-store.md). While the store was away, a reader of a sound cluster got 503 in two cases:

1. The node's one mark came before any watch was ready, or etcd stalled for five seconds. The node then waited out its patience without asking again.
2. The store went away just after a new cluster had started. Its witnesses waited for a listing, though they had nothing to compare.

Tests that pause the store under a reader could have failed by chance in either way.

**Fix.** A node writes one mark after another until its patience ends. A watch that begins while etcd has no claim needs no store.
The Rust tests that pause the store under a reader first wait until a mark is signed (`Site::await_witness`).

**Tests.** The catalog's `witnessing.rs`: `a_node_asks_again_if_no_witness_has_seen_its_mark` and `a_watch_that_begins_on_an_empty_catalog_needs_no_store`.

**Cost.** If the store fails at once and nobody vouches, the refusal comes after ten seconds, and no longer after five and a half.
