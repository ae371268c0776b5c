# Q200. An empty disk that came while all storage daemons were down crashed the monitors for good

**Seen.** After a power cut in which one host lost its disk, the cluster now and then never came back. `many_hosts_restart_what_ends_survive_a_power_cut_and_take_a_new_node`
failed once that way, and on a busy machine three of four such cuts did. Each monitor ended as soon as it led, with `FAILED ceph_assert(num_down_in_osds <= num_in_osds)`. No data was lost.

**Cause.** A fault of Ceph 16. A daemon that has never joined has the state `new`. The monitors' health check leaves it out of the daemons that are in, but counts it among those that are in and down
once it has a place under a host. With no other daemon up, the second count exceeds the first. The check runs before a map is committed, and the request for that map is sent again to every next leader.
The fix of L51 made this likely: it marks the dead down at once, and has the new daemon wait at its gate, with its place taken.

**Fix.** Before a supervisor starts a daemon, it gives every `new` daemon that is in the weight that it has already, which clears the state (`newcomers.rs`). So no such daemon gets a place.

**Tests** (`new_disks.rs`). `the_monitors_survive_an_empty_disk_that_comes_while_all_daemons_are_down` and `and_one_that_waits_to_join_while_the_last_daemon_is_marked_down` force the two orders.
`and_several_that_have_a_place_and_have_never_joined` is for what an earlier version may have left.

A cluster that was caught in the crashes recovers once it is started with this version (tried).

**Cost.** One more map for each new disk.

**Ways that were not taken** (reasoned). Marking the new daemon out also hides it from the check. But a command that arrives late would leave a daemon out that has joined meanwhile.

**Diagnosis.** The failed test had printed only that not every process was ready. `status --wait` and `--check` now name those processes and what they wait for,
and a cluster test that fails prints the ends of their logs.
