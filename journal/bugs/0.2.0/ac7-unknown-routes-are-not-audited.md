# AC7. A request for an unknown route was not audited

**Found by** the tester of upgrades and clients.

**How it showed.** It got 404 with a valid token, and left no entry. That tester also saw `audit --since` take a count of seconds for a time in 1970.

**Cause.** The audit is a layer around the routes, and the router's fallback is outside it.

**Fix.** The fallback writes an entry if the token is valid. Its reply is the same for everybody, as before. `--since` refuses a count in another unit.

**Test.** `shares_and_the_audit_log_ignore_capitals_only_in_addresses`.
