# DC7. A watch stopped checking after the admitted group changed

**Seen.** The tester of the fixes to access renamed a user's group, changed `required_group` to match, and signed her on again. Her watch fell behind for lack of a valid token. The fix of BC5 had caused that.

**Cause.** The watch chose its own session first, and only then found that the present settings no longer admit it.

**Fix.** It chooses among the tokens that are admitted.

**Test.** `a_token_that_is_no_longer_admitted_gives_way_to_another_of_its_user`.
