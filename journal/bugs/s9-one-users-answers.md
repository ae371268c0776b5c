# S9. One user's answers filled the store

**How it showed.** Found by reading. Only uploads counted against a user, while each answer may have 10 GB and stays for a week.

**Fix.** etcd has the compressed size of every answer that has parts, saved in steps while it grows (`queries/answer_room.rs`). Once a user's total reaches
`answer_room_per_user`, or a tenth of the store, further answers are on demand. So nobody is refused an answer, and the store keeps its room.
The total can pass the share by what the user's running queries have in memory. A trace of over 32 KiB counts too, and past the share is not stored.

**Test.** `stored_answers.rs` `past_a_users_room_in_the_store_answers_are_computed_on_demand`.

**Cost.** An answer of over 32 KiB waits for one read of etcd, which a user's queries on one node share for a second. Answers that `0bf8981` stored are not counted.
