# S411. A late copy shared a newer upload, since its repeat had left no note

**How it showed.** A tester of the fix of [L7](l7-late-delete.md) found it, on the running system. A share that named no claim was delayed, the claim was deleted, and the repeat was answered 404.
The run was uploaded again. Then the first copy arrived, and shared the new upload.

**Cause.** The catalog notes every request, but the layer that checks access had refused this one before it got there.

**Fix.** That layer leaves a note before it refuses such a change, also one that it ends halfway. It has not read the body, so the note counts for all of the user's changes of that recording.
Only `busy` and `unavailable`, which ask for a repeat, leave none. What a handler finds malformed is so in every copy.

**Test.** `greedy_users.rs` `nor_is_one_shared_by_a_late_copy_whose_repeat_found_no_recording_to_read`.

**What it broke at first.** A tester of this fix froze the store and revoked a token. Its open change ended only after 25 s, as it waited for its note. That wait now ends with the token
(`a_change_whose_token_is_revoked_does_not_wait_for_the_store_to_take_its_note`).

**Cost.** Such a refusal takes two to five requests to the store, and is 503 while the store is away.

**Left.** [S513](s513-an-unknown-token-leaves-no-note.md), for a repeat whose token is unknown.
