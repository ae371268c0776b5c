# S111. A default reader gets back in if etcd is rolled back while the store is away (open)

**How it shows.** A recording is open to `default_readers`, and its owner then names its readers for the first time. etcd is rolled back to before that. If the store takes over half a second
to answer, a default reader is let in. That ends when the store answers.

**Cause.** Only the store knows of the change, and a node that cannot ask it goes by etcd.

**Test.** `access.rs` `so_does_a_default_reader`, which is expected to fail.

**Tried.** Default readers were made to wait for the store, as named ones do ([L10](l10-rollback-overwrites.md)). Then an outage of the store refused nearly everybody's queries, also those that need nothing of it,
and `the_api_keeps_its_rules` and `revoking_a_token_ends_its_queries_and_no_others` failed. To a node, that outage looks just like this bug.

Then each node watched the labels in etcd, and went by etcd only while its watch showed that none had gone back (`31107af`). That passed this bug's test, and spared named readers their wait.
But etcd's watchers then grew with the nodes, which `a_node_costs_no_more_among_sixty_four_than_among_eight` forbids, so it was undone.

**Left to try.** Only the few nodes that watch the list of members could keep that watch, and vouch for etcd to the others.
That watch also had two holes, which `9c18a7f` mended and has tests for: a label that reaches the store only after the comparison, and a deletion that is rolled back.

**A neighbour, seen by reading.** After a rollback, a list can show a former reader a deleted claim, until that claim is compared with the store or cleaned. Its bytes are not served.
