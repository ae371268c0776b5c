# V6 and K49. At a quota or a full store nothing expires

**Found by** the tester of the recorder.

**How it showed.** A held run reached `lengths_per_user` and was released. Nothing expired, and nothing was saved again.

**Cause.** The past expires only once a length without it has been saved, and that length was refused like any other. The sender also withdrew the cluster's advice after each refusal.

**Fix.** The advice now stays for as long as heartbeats are answered. While a run has an old part, a length that moves its start passes the quota, and may use the store up to 89%. If all that is saved is old, one more length passes the quota too, since the start can move only to a saved key.
The backlog may be far larger than that reserve. So the sender takes the first length that was refused, drops its old part, and sends that, with `makes_room` on its chunks. At first it insisted on that length, which would have stopped all saves if a later one had been saved unheard (`a_run_goes_on_if_a_refused_length_is_saved_later_and_the_reply_is_lost`).

Letting every run under retention use the reserve was rejected: it only moves the wall, and a recorder that ignores the advice would fill the store for others.

**That broke P51,** since a program that lied about `makes_room` could fill the store to 89%. Now etcd notes what a user held at their first such write, and they may grow by 3% of the store beyond that, until they next save with room to spare. A budget for each move of the start would have let a liar ratchet.

**A large backlog** also defeated it: after an outage the first refused length was all of it, and later its chunks took the room that had been freed, and saved nothing. Now the sender can make every unsent length again. It sends chunks in the run's order, and after a refusal saves the longest length whose chunks were taken, or else the shortest.

**Cost.** One more parameter, and one read of etcd for each save.

**A run with no saved key** cannot move its start, as when retention is first set on a full store. If the start stays though all is old, the sender offers its whole backlog, which has a key by then.

**Limit.** That backlog must fit its user's 3%, or one uploader could fill the store. Over 89% nothing is taken.

**Test.** `neither_a_quota_nor_a_full_store_refuses_the_length_that_lets_the_past_expire`, `a_full_store_gets_the_shortest_length_that_lets_the_past_expire`. The script covers the quota. The full store was not tried on Ceph.
Also `a_full_store_gets_a_key_from_a_run_that_cannot_move_its_start`, `a_client_that_only_claims_to_make_room_cannot_fill_the_store_for_others` and `a_store_with_room_for_a_part_of_the_backlog_gets_that_part`.
