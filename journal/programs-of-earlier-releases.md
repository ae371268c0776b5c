# Programs of earlier releases

## The problem

About 730 lines served only programs of 0.1.0 and 0.2.0: answers relayed as text between nodes, a previous bundle for their executors, settings
that were left out at their defaults, and a false part in flows. One bug could not be mended at all (K52): a node of 0.1.0 takes a newer answer for damaged.
Since this release a node also replies only once the store has a change, which a node of 0.3.0 does not do. One such node in a cluster would break the promise for all.

## Nodes

| option | for | against |
|---|---|---|
| Keep serving beside old nodes | no outage | Every new mechanism needs a second path, and an old node still prunes the ledger by what etcd lacks. |
| **Stop all nodes for this upgrade** | No special code. Recorders spool meanwhile. | Some minutes without queries. |
| Also drop all support for mixed builds, as the review proposed | about 150 lines fewer | Every later upgrade would stop the cluster too, and P58 would be withdrawn for good. |

We chose the second. The code that prefers the larger edition is about 25 lines, serves any two builds, and knows no particular release, so it stays with its test.

A node now lists its release in etcd. At its start it reads the list, and exits if a member names none. It waits 20 s first, since a killed node stays listed for 10.
Nothing can stop an old program that is started later. New nodes refuse its calls, with the same advice.

Seven kinds of key in etcd were written without a checksum, for nodes of 0.1.0. They now have one. Old values still open, and comparisons accept both forms.

## Clients

The plan was to refuse the clients of 0.1.0 and 0.2.0 outright, and to keep those of 0.3.0 working. **That cannot be done:** none of the three says its version, and a
comparison of the clients of 0.2.0 and 0.3.0 found no header that all requests of one have and the other lacks.

| option | against |
|---|---|
| Refuse every command that names no release | Running recorders of 0.3.0 would stop uploading, and their services would have to be restarted. |
| Refuse nothing | A command of 0.2.0 shows some incomplete flows as complete, once the false part is gone. |
| **Refuse them only what one of them would misread** | The commands of 0.3.0 lose flows too. They lack `--outside`, so they could not get a complete one anyway. |

Clients now name themselves, so the next such decision can be exact.

## Tests that went

| test | why |
|---|---|
| `rows_and_their_end_pass_through_a_node_that_knows_only_text` | No node takes text. |
| `a_node_of_the_first_release_does_not_take_a_new_answer_for_damaged` | It was the open bug K52. `a_node_refuses_to_start_beside_one_of_an_earlier_release` replaces it. |
| `a_host_config_has_no_unasked_key_that_the_first_release_refuses` | No host of 0.1.0 reads a new config. |
| `an_executor_of_another_edition_is_left_to_the_previous_bundle` | `an_executor_of_another_edition_refuses_to_serve` replaces it. |
| `a_flow_is_stored_as_a_kind_that_earlier_nodes_do_not_know` | Renamed to `a_flow_is_read_under_both_of_its_stored_names`. |
