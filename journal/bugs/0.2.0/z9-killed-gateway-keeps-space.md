# Z9. A gateway that died while it collected garbage kept space taken for an hour

**Found by** the tester of the store.

**How it showed.** 102 s after a deletion, 160 of 988 MiB were still taken.

**Cause.** The collector's lock lasted `rgw_gc_processor_max_time`, an hour.

**Fix.** It lasts 20 s.

**Test.** `a_gateway_frees_space_soon_after_another_died_at_it_and_follows_lifecycle_rules` reads only the option of a running gateway. The kill itself was tried in network namespaces.
