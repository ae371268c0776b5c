# L41. An expiry that is held up across a rollback takes a run that grew meanwhile (open)

**How it shows.** A run has had no length and no heartbeat for the whole retention, and is not held. A node decides to expire it, and is frozen just before its write to etcd.
The recorder comes back, and has a further length acknowledged. etcd is rolled back to before that, and then the node wakes. The run is deleted, with the new length.

**Cause.** The fix of L40 knows a mistaken doom by a newer label in the store, and a further length writes none.

**Tests.** `held_up.rs` `a_run_that_etcd_expires_having_lost_its_newest_length_comes_back`, which is expected to fail.

**Rejected on paper.** Sparing a doomed folder that has a longer manifest is unsafe even with a sound etcd: an unacknowledged manifest can land late, and one node would then
revive a folder while another's tombstone is on its way. A new version at each length would refuse most changes of a live run as `claim_changed`.

**Left to try.** Let an expiry first use up a version, in etcd and in the store, and mark the folder. The next length of a marked folder takes a new version.
