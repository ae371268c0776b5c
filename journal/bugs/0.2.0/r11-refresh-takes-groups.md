# R11. A refreshed ID token without groups took them away

**Found by** the reader of what is assumed of outside things.

**How it showed.** It was shown only against the mock provider: the user lost all groups at the first recheck.

**Cause.** A missing claim was taken for "no groups". Some providers mean just that by it, so ignoring it would keep a removed member in.

**Fix.** If only the ID token has the groups, the node refreshes once at the sign-on, and so learns whether refreshes tell them. If that call fails, a missing claim means none, as before.

**Cost.** One more call to such a provider for each sign-on.

**Tests.** `a_refresh_takes_the_groups_away_only_if_refreshes_have_told_them`.
