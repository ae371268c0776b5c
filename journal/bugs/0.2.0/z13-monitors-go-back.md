# Z13. `accept-loss` on a monitor that was behind left the store down

**Found by** the tester of the store.

**How it showed.** The monitors had map 30 and the daemons map 36. All were `ready`, and no upload was acknowledged.

**Cause.** A daemon heeds no map whose number it has passed, so none heard that it was marked down.

**Fix.** A storage supervisor whose daemon is ahead has the monitors make empty maps until they are past it (`news.rs`). It does not if they lack that daemon or the pools. The first attempt set a flag that this Ceph no longer knows.

**Test.** `the_store_serves_after_the_monitors_have_gone_back_to_an_earlier_map`.
