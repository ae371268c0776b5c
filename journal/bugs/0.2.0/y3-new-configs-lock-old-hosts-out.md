# Y3. New host configs locked hosts of 0.1.0 out

**Found by** the tester of the operator's tools.

**How it showed.** After a rotation, an old host could not be shown, stopped or started: "unknown field `scout_from_instructions`".

**Cause.** That key, and four of the sign-on, were written at their defaults.

**Fix.** They are left out at their defaults. The keys that 0.1.0 knows are still written, since operators edit them in place.

**Tests.** `a_host_config_has_no_unasked_key_that_the_first_release_refuses`, which also fails for any later key.
