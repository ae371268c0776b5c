# AK1. A repeated sign-on could end at its first recheck

**Found by** the tester of the third fixes of the nodes. The fix of [K54](k54-a-repeat-issues-two-tokens.md) had brought it.

**How it showed.** A node died during a sign-on. The repeat got a token, which was ended within minutes in the provider's name.

**Cause.** The token and the provider's grant were two writes, and the repeat found the first alone.

**Fix.** They are one write.

**Test.** `a_sign_on_whose_reply_is_lost_can_be_repeated` compares their revisions.
