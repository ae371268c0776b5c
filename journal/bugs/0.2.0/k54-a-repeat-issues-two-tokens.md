# K54. A repeated `token issue` made two tokens (partly mended)

**Found by** reading, and by a test that had to allow for it.

**How it showed.** If a reply was slow or lost, the command asked again, and the list had a token that nobody held.

**Cause.** Each request drew a new secret, and no node keeps one.

**Fix.** The request takes an `Idempotency-Key`, as a query does. The secret is then derived from that key, the administrator's own token and the request, so a repeat finds its token.

**What stays open.** A sign-on whose reply is lost must be begun again. The same cure would make a spent code open its session for anybody who has seen the code, so it was not used.

**Cost.** Whoever has both an administrator's token and the key can compute the issued token. The commands draw the key at random, and keep it nowhere.

**Tests.** `all_tokens_that_a_leaver_holds_or_has_issued_can_be_revoked` allows no second token any more, and repeats a request. `a_sign_on_whose_reply_is_lost_can_be_repeated` is expected to fail.
