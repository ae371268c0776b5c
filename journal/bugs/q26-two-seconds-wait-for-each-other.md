# Q26. Five members of etcd stall after a blackout

**How it showed.** Under random kills, 3 of 14 recoveries of five members stood still. One that was left alone went on after two minutes. Nothing was lost.

**The cause.** Five members need two seconds. An empty member opens its peer port, and answers there only after it has asked every other for its version.
Two that started in the same moment each waited for the other.

**The fix.** Seconds start in the order of their names, each once those before it answer.

**The test.** `no_attempt_stalls_after_a_blackout` (`five_members.rs`). It cannot force the race, so it can pass without the fix.

**The cost.** A recovery of five members takes one start of etcd longer.
