# BC5. A session kept its old address, or an administrator's rights

**Found by** the tester of operating and access.

**How it showed.** Nine rechecks after the provider had changed her address, a user still read what was shared with the old one. After `administrator_group` was changed, a former administrator still issued an administrator's token.

**Cause.** A recheck took what it had not compared for unchanged. It never compared the name. If the provider told no groups, it kept the administrator's flag, which earlier settings had given.
The same held for an address that was only trusted once `trust_unverified_email` was turned off, for a changed `user_claim` or `groups_claim`, and for all sessions once the sign-on was taken out of the settings.

**Fix.** A recheck makes the sign-on's own check of the name, and always derives the rights from the groups and the present settings. A session remembers which claims made it, and whether its address was only trusted.
Each request, and each run of a watch, also applies the present settings to the session's groups, so a right that the settings have taken away does not wait for the provider.

**Cost.** A user whose name changes signs on again, and so does everybody when the operator changes one of the two claims. A session that 0.4.0 began learns its claims at its first recheck, and its address counts as verified.

**Tests.** `a_session_ends_once_the_provider_gives_its_account_another_name`, `a_session_follows_the_present_settings_though_the_provider_tells_little_or_nothing` and `a_session_ends_once_the_settings_no_longer_accept_the_claims_behind_it`.
