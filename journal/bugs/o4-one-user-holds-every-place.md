# O4. One user could hold every place

**How it showed.** Beside a greedy user, another was turned away 23 times of 27.

**Cause.** Admission knew no users, so whoever asked most often won each free place.

**Fix.** The places of far greedier users do not count against a user (`Gate::of_equals`): those who ask four times as often, or hold over a quarter of the places and two more.

**Tests.** `shares.rs` `greedy_users_do_not_keep_out_one_who_asks_now_and_then`, with one, two and four greedy users.

**Cost.** A window can be filled to twice its greatest size.

**What is left.** Users who each hold one place, and ask no more often than the newcomer, are its equals. With eight such users in the simulation, whose next question always won the place that the last gave back, it was refused.
