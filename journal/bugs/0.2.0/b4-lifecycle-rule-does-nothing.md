# B4. The bundled store ignored lifecycle rules

**Found by** the second tester of the operator's tools.

**How it showed.** The rule that the manual advises for `audit/` was accepted, and removed nothing.

**Cause.** We had turned the gateways' threads for it off.

**Fix.** Each gateway has one. Ceph runs it between midnight and six, in UTC.

**Test.** `a_gateway_frees_space_soon_after_another_died_at_it_and_follows_lifecycle_rules` reads only the option of a running gateway.
