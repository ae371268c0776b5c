# BC7. A rebuild bound a freed name again

**Found by** the tester of operating and access, after a review had suspected it.

**How it showed.** The operator deleted `/contrail/subjects/USER` in etcd, as the guide said. etcd started empty before the new account had signed on, and that account then got 403.

**Cause.** The deletion never reached the store, so the rebuild brought the old account back.

**Fix.** `contrail token release-name USER` replaces the account by one that belongs to no provider, and returns once the store has that. Nodes of 0.4.0 already take such a name for free. The guide gives this command in place of the deletion.
Storing the deletion when a node notices it would be wrong, since a key that etcd has lost looks the same.

**Cost.** A key that is deleted by hand is still bound again by a rebuild.

**Tests.** `a_name_that_is_released_stays_free_when_etcd_is_lost`, and `the_command_releases_exactly_the_name_that_it_is_given`, since the first version of the command mangled addresses.
