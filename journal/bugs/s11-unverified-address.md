# S11. Sign-on accepts an address that nobody verified

**How it showed.** By reading. A provider that omits `email_verified`, and lets people set their address, let one user become another.

**Cause.** `identify` refused only an explicit false, and the address was the whole identity.

**Fix.** The claim must be true. If the ID token lacks it, `userinfo` is asked, and counts only for the same address. `trust_unverified_email` is for providers that never send it.
Each name is bound in etcd to the `sub` that first used it, so a reassigned address opens nothing.

**Test.** `an_address_counts_only_if_the_provider_says_that_it_is_verified` in `sign_on.rs`, and `a_name_stays_with_the_account_that_first_signed_on_under_it` in `tokens.rs`.
They use the new setting and field, so they cannot run on the old code, whose own test let an address with no such claim in.

**Cost.** A changed default: with a provider that omits the claim, nobody signs on until the operator sets the new key. An account that is made anew needs its binding deleted.
