# Q227. A client with one connection was refused after many changes

**How it showed.** By reading the fix of [L7](l7-late-delete.md). A client that kept one connection and named no claims got 503 after 1,024 different changes, or half as many deletions.

**Cause.** The note that stands for all forgotten ones made every older connection suspect, even the one that had left them all.

**Fix.** That note spares the connection that fills the limit, if none of the forgotten notes could have made it late.

**Test.** `repeats.rs` `forgotten_notes_refuse_a_connection_only_if_another_has_left_one_of_them`.

**Cost.** A client with several lasting connections can still get 503 on each of them when the notes are forgotten, and so can a request that is under way just then.

**In the store.** Notes that have moved there are removed one by one, and at first each request that found the limit reached removed them all. With 48 of one user's under way, each took up to 29 s.
Now each removes a few at random and lists what is left, so they share the work, and the longest took 6 s: `requests_that_forget_the_notes_together_do_not_each_remove_them_all`. Alone, that costs a request 32 more listings.
