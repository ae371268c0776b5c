# BC2. The upgrade stranded live runs in their spools

**Found by** the tester of operating and access.

**How it showed.** With `user_claim = "upn"`, 0.4.0 refused the token that 0.3.0 had issued to `routing`. The upgrade's steps said to replace it by one for `service:routing`. The recorder refused that token, since its run belonged to `routing`, and the service's name stayed on the stale run.

**Cause.** A name that an account could have was taken for a person's. Spools, uploads and the names of recordings all belong to a user's name, and nothing can hand them on.

**Fix.** The operator lists such names in `access.sign_on.services`, and the upgrade's step says so instead. A listed name keeps its tokens and may get new ones, and nobody can sign on under it, so a person's token still cannot outlast her account. Both refusals name the setting.
A cluster that has already followed the old step lists the old name too, and sends the stranded spools with a token for that name.

The nodes cannot decide this themselves: with an arbitrary claim, `routing` and `ann` look alike. An alias from the old name to a new one would have to be followed by owners, spools, names and the audit log.

**Cost.** The operator must name these services. Nodes of 0.4.0 refuse the setting, so it is set once all have been upgraded.

**Test.** `a_listed_service_keeps_its_name_and_its_tokens_and_nobody_signs_on_under_that_name`.
