# S513. A repeat whose token is unknown leaves no note

**Open.** The author of the fix of [S411](s411-refusal-left-no-note.md) found it, by reading.

**How it shows.** A change that names no claim is delayed. etcd is lost, and the repeat is answered 401. A backup brings the token back, and the user makes another change.
Then the first copy arrives, on a connection that has been open all the while, and undoes that.

**Cause.** Notes are kept for each user, and an unknown token has none. An expired or revoked token does no harm, since the copy has the same.

**What was weighed.** A note for each unknown token would let strangers write to the store. To refuse every such change whose connection is older than its token would refuse ordinary ones too.
Neither was tried. The restart of all nodes that comes before a restore closes the connections from before the loss.

**Test.** `greedy_users.rs` `nor_by_one_whose_repeat_came_while_etcd_had_lost_its_token`, which is expected to fail.
