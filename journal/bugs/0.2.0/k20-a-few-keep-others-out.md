# K20. Strangers, or a few users, can keep others out (partly mended)

**Found by** reading.

**How it showed.** A real sign-on waited behind every request of a stranger's flood.

**Cause.** All sign-ons shared one queue for a node's eight calls to the provider.

**Fix.** Each address first waits for one of four turns of its own. A fair pool was weighed, but that refuses, and a whole office may share one address.

**What stays open.** A flood from the victim's own address cannot be told from the victim. And three users can take all four views of a node. Any pool of fixed size is emptied by enough users, so the cure is to take work away from them, which was not tried.

**Cost.** One address signs on four users at a time, in place of eight.

**Tests.** `a_sign_on_does_not_wait_behind_a_flood_from_another_address`. `a_few_greedy_users_leave_a_view_for_the_next` is expected to fail.
