# Y6. `init` refused a sound pool, after rewriting the folder

**Found by** the tester of the operator's tools.

**How it showed.** A pool with a `network` and no alias, beside named nodes, gave "clients could find no node".

**Cause.** The pool's copy of the cluster file left the named nodes out, and was then checked as a whole file.

**Fix.** The copy keeps one such node. Moving the check would have left pods of earlier releases refusing it.

**Tests.** `a_pool_in_a_network_needs_no_alias_beside_named_nodes`.
