# B6. Revoking one user's token failed another's `contrail link`

**Found by** the tester of the operator's tools, in the second pass.

**How it showed.** Bob had joined Ann's link. Her token was revoked, and his command exited with 1.

**Cause.** A link has one token, and nobody began another for those who had joined.

**Fix.** The command asks again if the link fails as `forbidden`. That alone passed the test twice and then failed it: the `PUT` watches the link for a moment, and passed its failure on.
It now answers 503, and so is repeated.

**Cost.** The new link begins from the start. A program that uses HTTP must repeat its `PUT` itself.

**Tests.** The second part of `a_link_outlasts_a_rebuild_of_the_catalog`.
