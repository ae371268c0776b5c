# O141. One user's flood piles up at a slow etcd

**How it showed.** One user kept 300 tiny queries under way. Another, who asked once a second, waited 1.0 s on average and was once turned away with 503. The flooder's accepted queries took up to 29 s from the send,
and nodes said "others keep changing the same entries in etcd". etcd also changed its leader. It shared two cores and a disk with the members of other clusters, which may be why. It was timed only once.

**Cause,** from reading. A user's submissions are each saved only if that user has started nothing since its share was read. Of 24 at once one succeeds, and the others write again, up to 32 times.
That makes them slow, and a slow submission gives back its place at [the door](o1-refusing-costs-as-much-as-accepting.md) after 0.5 s, so yet more get in.

**Still open.** `door_load_tests.rs` `submissions_do_not_pile_up_at_an_etcd_that_is_slow` shows the second part, and is expected to fail.
No fix has been tried. A node could save one query of each user at a time, and bound the submissions that have outlasted their places.
