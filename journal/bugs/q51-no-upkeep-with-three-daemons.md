# Q51. With three storage daemons, a restarted first monitor did no upkeep

**Seen.** Two hosts of five were gone, and `monitor-0` was restarted. A store at Ceph's limit then got no room for deletions.

**Cause.** At each start the first monitor's supervisor makes sure of the pools, which demanded four daemons even if all pools were there. Its upkeep comes
after that, and it is usually the leader, so nobody else did it.

**Fix.** Only a pool that is missing needs four daemons.

**Test.** `the_first_monitor_does_its_upkeep_after_a_start_with_three_storage_daemons`.

**Cost.** None.
