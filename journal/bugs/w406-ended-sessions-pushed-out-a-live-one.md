# W406. Sessions that were signed out pushed out a live one

**How it showed.** A tester of the clients found it, on the running system. After a user had signed on and out 16 times elsewhere, their only live session was "unknown or revoked". It might have been a recorder's.

**Cause.** Ended sessions counted towards the 16, and the oldest of all went first.

**Fix.** They are counted apart. They are not forgotten first, since an entry keeps a late write from bringing its token back. See also [S408](s408-sign-ons-outrun-a-revocation.md).

**Test.** `sessions_that_have_ended_push_out_no_live_one_and_do_not_pile_up`.

**Cost.** A user can have 32 entries in the table of tokens, and not 16.
