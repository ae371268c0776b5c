# L41. A removal that was held up across a rollback could still take acknowledged data

**How it showed.** In four ways, each with etcd rolled back while a node is frozen:

- An expiry reached etcd late, and took a run that had grown meanwhile, or whose recorder had come back.
- A notice of doom landed late, and a second rollback made it count against a run that had grown.
- A hold was frozen after its write to etcd, the claim was deleted, and then the hold was acknowledged.
- The same for a length and an expiry.

**Cause.** The fix of [L40](l40-held-up-tombstone.md) still asked etcd whether a notice was in time. A length left no trace beside the labels, and an acknowledgement
looked for notices before its write to the store, but not after.

**Fix.** The store alone decides, in `verdicts.rs`. An acknowledgement stores a label or a numbered renewal, and then looks for notices. A remover stores a notice, and then looks for a later label or renewal.
Since both may see each other, each notice is put to a vote that needs only plain writes and listings, and that any node can finish. So it no longer matters how often etcd forgets, or what.

A heartbeat stores a renewal too, if the cleaner has begun to count the claim's age since the last.

**Tests.** `held_up.rs` `a_run_that_etcd_expires_having_lost_its_newest_length_comes_back` and the four after it, which all failed before, and `voters_who_take_turns_at_any_steps_reach_one_verdict`.

**Cost.** A removal takes two more writes and three more listings. A change or an acknowledgement takes two more requests to the store, and a length five. There are new empty objects under `labels/UPLOAD/`:
one `renewed-` for a run, and a few `doomed-` and `spared-` for each removal that was mistaken. A node of 0.1.0 ignores them all.

**Other ways.** Sparing a doomed folder that has a longer manifest is unsafe even with a sound etcd: an unacknowledged manifest can land late, and one node would then
revive a folder while another's tombstone is on its way. No fixed number of looks mends that, which is why there is a vote. A new version at each length would refuse most changes of a live run as `claim_changed`.
