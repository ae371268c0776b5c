# V6 and K49. At a quota or a full store nothing expires

**Found by** the tester of the recorder.

**How it showed.** A held run reached `lengths_per_user` and was released. Nothing expired, and nothing was saved again.

**Cause.** The past expires only once a length without it has been saved, and that length was refused like any other. The sender also withdrew the cluster's advice after each refusal.

**Fix.** The advice now stays for as long as heartbeats are answered. While a run has an old part, a length that moves its start passes the quota, and may use the store up to 89%. If all that is saved is old, one more length passes the quota too, since the start can move only to a saved key.
The backlog may be far larger than that reserve. So the sender takes the first length that was refused, drops its old part, and sends that, with `makes_room` on its chunks. At first it insisted on that length, which would have stopped all saves if a later one had been saved unheard (`a_run_goes_on_if_a_refused_length_is_saved_later_and_the_reply_is_lost`).

Letting every run under retention use the reserve was rejected: it only moves the wall, and a recorder that ignores the advice would fill the store for others.

**Cost.** One more parameter. Under retention, a program that lies about `makes_room` can use the store up to 89%.

**Not mended.** In a full store, a run that has saved no key since its start cannot move it. Nothing was changed for K49: a stream of flows can still put off an expiry, and the cluster test keeps its lighter load. The script's run did expire under two saves a second.

**Test.** `neither_a_quota_nor_a_full_store_refuses_the_length_that_lets_the_past_expire`, `a_full_store_gets_the_shortest_length_that_lets_the_past_expire`. The script covers the quota. The full store was not tried on Ceph.
