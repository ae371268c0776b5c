# K54. A repeated `token issue` made two tokens, and a repeated sign-on was refused

**Found by** reading, and by a test that had to allow for it.

**How it showed.** If a reply was slow or lost, `token issue` asked again, and the list had a token that nobody held. A sign-on asked again too, and the provider refused its spent code.

**Cause.** Each request drew a new secret, and no node keeps one.

**Fix.** Both requests take an `Idempotency-Key`, as a query does. The secret is derived from that key and the request, and for an issued token also from the administrator's own. So a repeat finds its token, on any node.
At first we left the sign-on out, fearing that a spent code would open its session for anybody who had seen it. But the key never reaches the provider or the browser's address.
A node now finishes a sign-on whose client has hung up. A repeat that overtakes its first request waits 2 s for that one's session.

**What no fix can reach.** If the node dies between the provider's reply and its own write, the code is spent and nobody has its tokens. The user must begin again.

**Cost.** Whoever has the key and the request can compute the token. The commands and the page draw the key at random, and keep it nowhere. A sign-on with a key is refused 2 s later.

**Tests.** `all_tokens_that_a_leaver_holds_or_has_issued_can_be_revoked` allows no second token. `a_sign_on_whose_reply_is_lost_can_be_repeated` was expected to fail; it now gives a key, and also tries a wrong one and a session that has ended.
The page's "a sign-on whose reply is lost is repeated" drops the first reply.
