# Serving beside nodes of 0.4.0

## The problem

The work after `87d7841e` was written as a part of 0.4.0, which had not been released. Then that commit became the release, and P58 promises a rolling upgrade from it.
We and the tester of the operator's tools each read what the two programs write. Four things would have broken. The tester then showed the first two on real programs, and the others were only read.

| what the later code did | what would have followed |
|---|---|
| It fenced nodes of 0.3.0 out with an endless recovery, under the keys by which 0.4.0 runs its rebuilds. | The first upgraded node would have stopped all others, for good. |
| It ran its own rebuilds under new keys. | An upgraded node would have answered from an etcd that an older one had just emptied. |
| Its index of the catalog waits for a key that each writer of a folder puts. 0.4.0 does not put it. | A removed reader could have gone on reading for as long as a watch lagged. |
| It saves queries for the ends, and recordings of format 5. | An older node drops such a query when it merges the ledger, and takes such a manifest for damage. |

## The fence

| option | verdict |
|---|---|
| Find a value that stops 0.3.0 and not 0.4.0 | Both read the same two keys in the same way. |
| Set the fence once no node of 0.4.0 is left | The rebuild would have to move to other keys at that moment, and every reader of its job would need two modes. |
| **Take the fence out** | Chosen. It never stopped a node's metrics, or a node that met an empty etcd, so it was half built. |

So a node of 0.3.0 that starts late serves by its old rules, as it does beside 0.4.0. That bug stays open, and its cure is to take the node's credentials away.
The fence is `fence.rs` in `d3dca288`. Its test, `a_node_of_an_earlier_release_always_finds_a_recovery_that_another_node_holds`, went with it, and so did the clause that it had added to P58.
A second reader agreed that the test demanded what breaks P58, and noted that its successor is not as strict, since nothing now shows the late node of 0.3.0.

## Knowing that an older node serves

| option | verdict |
|---|---|
| The list of members | A paused or restarting node is missing from it, and then comes back. |
| A setting that the operator changes at the end | It adds a step, and forgetting that would keep new recordings out for good. |
| **The nodes' records** | Chosen. A record goes by its node's name, and outlasts it by ten minutes. An upgraded node replaces its own with one that names its release. |

A node looks at most once a second, and only when a request needs to know. Once all are upgraded, that is one comparison in etcd, which returns nothing unless a node has joined.
Meanwhile each request lists the folders, as in 0.4.0, and the two new forms get 503 with the node's name. Recorders keep such a run in their spools.

**What remains.** Nothing protects a node of 0.4.0 that first starts after the upgrade, so the changelog forbids that. The tester also showed that one which is paused for over ten minutes, or while etcd starts empty, is forgotten, and then drops a query for the ends (CC7). Keeping such nodes' names in the store should mend that, and was not tried. An older node also drops the ledger's notes of a query's presence, which leaves its own rule for repeated keys.
Each release ignores the other's graphs, so queries replay more during the upgrade.

The tests are in the catalog's `older_nodes.rs` and in `cluster_queries/upgrades.rs`. `scripts/check-upgrade` now upgrades one host at a time, and asks its questions after each. It passed from 0.4.0 with these changes, before the other fixes of 0.5.0.
