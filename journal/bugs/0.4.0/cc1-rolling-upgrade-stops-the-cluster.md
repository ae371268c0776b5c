# CC1, CC2 and CC5. The work after 0.4.0 broke the upgrade from it

**Seen.** The tester of the operator's tools upgraded one of three nodes, and all queries then got 503, even after going back (CC1).
New nodes dropped a rebuild that 0.4.0 had begun, served from the empty etcd, and let another account take a user's name (CC2). `link` had another default, and `--format spreadsheet` was gone (CC5). None of this was released.

**Cause.** That work was written while 0.4.0 was not yet a release.

**Fix and tests.** [Serving beside nodes of 0.4.0](../../rolling-from-0.4.0.md) has the first two, and [the review](../../review-of-the-work-after-0.4.0.md) the third.
