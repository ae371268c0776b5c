# L29. `down` removes another cluster's network

**How it showed.** With `--namespaces`, a new cluster can draw the addresses of one that is down. `down` on the stopped one then removed the other's network, and `up` would have joined it.
`down` on one host's config removed the network too. In the same review, a pool node's `--name` could be a path, which moved its data folder onto other files.

**The cause.** The name of a bridge was taken for proof of whose it is.

**The fix.** A bridge carries its cluster's ID as its alias. `down` leaves another's alone, and `up` refuses it. A bridge of 0.1.0 is removed only if no process is left in its namespaces.
A host's config has no network of its own to remove. `--name` must be a plain name.

**The tests.** `a_cluster_neither_uses_nor_removes_the_network_of_another_that_drew_its_block` (`local.rs`; it passes untried where user namespaces are forbidden), and `a_name_cannot_move_a_nodes_data_folder` (`pool.rs`).

**The cost.** Two clusters that drew the same block cannot run at once.
