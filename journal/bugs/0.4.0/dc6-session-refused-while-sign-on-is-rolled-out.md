# DC6. Sound sessions got 401 while the sign-on was rolled out

**Found by** the tester of the fixes to answers and access, a model. The fix of BC5 had caused it.

**How it showed.** Ann signed on at a node that had been restarted with the sign-on. One that had not said 401, which clients do not try elsewhere.

**Cause.** A node with no sign-on took its own settings for the cluster's latest.

**Fix.** A session's entry says when it began. If that was after such a node started, the node answers 503, and clients try another. It still lets no session in.

**Cost.** A session that begins while the sign-on is being taken out gets 503 instead of 401 from the nodes that were restarted before.

**Test.** `a_node_from_before_the_sign_on_was_added_sends_a_session_to_other_nodes`.
