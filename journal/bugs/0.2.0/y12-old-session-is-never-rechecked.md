# Y12. A session of 0.1.0 was never checked again

**Found by** the tester of the operator's tools.

**How it showed.** A user whom the provider had disabled kept reading, for up to 12 hours.

**Cause.** A session with no record was taken for a short one.

**Fix.** A long one gets a record at its first use, which ends it when its first recheck is due. Refusing it at once would have broken every reader in the middle of an upgrade.

**Cost.** Such users sign on again. The five minutes count from the session's first use on a new node, even if its user was disabled earlier.

**Tests.** `a_long_session_that_cannot_be_rechecked_ends_when_a_recheck_is_due`.
