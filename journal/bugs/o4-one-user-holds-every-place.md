# O4. One user could hold every place

**How it showed.** Beside a greedy user, another was turned away 23 times of 27.

**Cause.** Admission knew no users, so whoever asked most often won each free place.

**Fix.** The places of far greedier users do not count against a user (`Gate::of_equals`): those who ask four times as often, or hold over a quarter of the places and two more.

**Tests.** `shares.rs` `greedy_users_do_not_keep_out_one_who_asks_now_and_then`, with one, two, four and six greedy users, and from their first second.

**Cost.** A window can be filled to twice its greatest size.

**Still open.** Users who each hold one place, and ask no more often than the newcomer, are its equals. Beside six or eight such users, whose next question wins the place that the last gave back, it was refused up to twelve times in a row.
`nor_do_many_users_who_each_ask_again_as_soon_as_they_are_answered` shows that, and is expected to fail. A place that is given back would have to be kept for the user who has been refused for longest. That has not been tried.
