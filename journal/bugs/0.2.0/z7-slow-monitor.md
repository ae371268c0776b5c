# Z7. One monitor with a slow disk stopped all uploads

**Found by** the tester of the store.

**How it showed.** At 1 s a flush it stayed in the quorum, or kept returning to it, and every write to the monitors timed out.

**Cause.** A write waits for the whole quorum, and nothing compared the monitors.

**Fix.** A monitor's supervisor publishes in etcd how long its commits take, if they are slow. If five in a row take over half a second and eight times the others', it freezes the monitor for two minutes (`monitor_pace.rs`).
It thaws it once the others have had no quorum for 12 s.

The first attempt used Ceph's `quorum exit`, after a look at the quorum. It failed: such a monitor answers no question within 2 s. Stopping it would have needed a rejoin, which is impossible just when its vote is needed.

**Cost.** While one monitor of three rests, the loss of another stops the monitors for about 15 s. A disk that stays slow disturbs them again after each rest, and the rests double up to half an hour.

**Test.** `a_monitor_rests_only_if_it_alone_is_slow_and_the_others_are_a_majority` has only the rule. The slow disk itself was tried with strace, at 0.7, 1 and 1.3 s a flush.
