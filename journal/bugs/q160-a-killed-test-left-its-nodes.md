# Q160. A test that was killed left its nodes running

**Seen.** After `an_answer_that_is_too_large_to_store_is_computed_for_each_reader` was killed, its three nodes ran on for good. A test that ends by itself leaves none.

**Cause.** It and the tests of `attacks.rs` start their own nodes, and ended them only by dropping their handles. The daemons of a `TestCluster` die with their parent, but these did not.

**Fix.** They now ask for the same signal. It was checked by hand, by killing the test before and after. There is no test of the test, and no cost.
