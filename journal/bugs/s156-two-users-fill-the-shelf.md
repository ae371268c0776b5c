# S156. Two users could keep every other recording from opening

**How it showed.** Found by reading the fix of [S7](s7-loads-are-uncharged.md), and then in the test below. Two users each held one of the heaviest recordings, as a view of a long replay does for half an hour.
Every other user's new query on that node was then `busy`, and accepted ones waited.

**Cause.** A user who holds nothing may take all that is free. Two of the heaviest left 32 MiB, and the lightest load is charged 48.

**Fix.** The room has eleven parts and not nine. The last two are only for recordings within the first limit of a load, which is at least 16 MiB. Filling it now takes about as many users as any other pool.
Two users could still keep out recordings that are heavier than that, and the parts are now divided otherwise: [S158](s158-two-users-keep-heavy-recordings-out.md).

**Test.** `cluster/catalog/tests/catalog/memory.rs` `users_who_hold_heavy_recordings_leave_room_for_a_light_one`, which failed before.

**Cost.** The engine of a node of 4 to 16 GiB has 64 MiB less. So that larger nodes keep theirs, their heaviest recording has 1/160 of their memory, and not 1/128.
