# K21. A disabled user keeps access (open)

**Found by** reading.

**How it shows.** Her session works for up to an hour while the provider is down. Her issued tokens work until they expire.

**Why the first has no fix.** While the provider is down, a node sees exactly the same of a user who was disabled a second before the outage as of one who was not. P65 demands that it refuse the first within five minutes, and P302 that it serve the second for an hour.
No node can do both. `outage_grace_seconds` lets the operator choose.

**The ways that were weighed for issued tokens.** None was built.

| way | why not |
|---|---|
| Ask the provider about the token's user | OpenID Connect has no such call without a grant of that user's. Most issued tokens belong to scripts, which have no account. |
| Keep her refresh token for that | P302 promises that backups hold no usable one, and a token can be issued to somebody who has never signed on. |
| Suspend her tokens when the provider ends a session | `invalid_grant` also means a changed password or an idle session, so her recorders would stop for no cause. And a leaver need only leave her session unused. |

**Tests.** `a_user_who_is_disabled_just_before_the_providers_outage_is_refused` and `a_disabled_users_issued_token_is_refused` are expected to fail.
