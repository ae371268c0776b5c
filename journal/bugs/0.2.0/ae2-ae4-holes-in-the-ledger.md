# AE2 to AE4. Holes in the ledger

**Found by** the tester of the fix of [K5](k5-queries-lost-with-all-of-etcd.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| AE2. A query or token that only a repeated request had acknowledged was lost in a rollback. | The first request was dropped between its commit and its entry. | A repeat adds the entry too, once on each node. | The last step of `an_acknowledged_query_outlasts_a_rollback_of_all_of_etcd` |
| AE3. Queries asked before a restore made those after the backup count as expired, and then expired first themselves. | Both went by etcd's revisions, which a restore puts out of order. | After a loss only its age expires an entry, and each query's place is renewed in the order of the rounds. | `a_query_that_ends_before_older_ones_come_back_displaces_none_and_expires_last` |
| AE4. A cancelled query that had expired ran again after a rollback. | The round with its end was deleted, and another subject kept the one with its beginning. | A round is written again without its expired entries. | `a_query_that_has_expired_does_not_run_again_though_its_beginning_shared_a_round` |
| One user's entries took a small store from 66% to 80%. | They counted against no share. | A user's entries may take a fiftieth of the store. | `a_users_entries_take_only_a_share_of_the_store` |
| From 80% on, a large round held up all later ones. | It counted as a large answer. | It may use the room of promised answers. | none |
| A round that a rebuild could not read waited ten minutes. | Nothing noted that. | It is tried again every five seconds. | none |

**Cost.** A user's queries beyond that share do not outlast a rollback. Each node can pass the share by as much again within the minute between two counts.
