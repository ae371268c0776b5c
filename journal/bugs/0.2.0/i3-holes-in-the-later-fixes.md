# I2, I3, I13 and I14. Holes in the later fixes

**Open, and not yet attempted.** The testers of those fixes found them. None has a test, and the causes were only read.

| bug | how it showed | cause |
|---|---|---|
| I13, a rest of N1, [since mended](i13-a-daemon-denies-a-sound-copy.md) | A chunk's last holder misread it for 15 s, and it stayed unfound after a restart of all hosts. 3 of 4 runs. | That daemon records that it lacks the object, so nothing reads its copy again. |
| I3, a rest of M13, [since mended](i3-an-ended-run-is-not-cut.md) | A spool with one flipped bit, of a run that SIGTERM had ended, saved nothing. 3 of 3. | `send_last` sends the final manifest first, which binds the upload to that ID, so the cut length is refused. |
| I14, a rest of M9 | With 32 claims, an upload that began before a query and ended after the deletion opened that query. Seen once. | `is_deleted` compares when an upload began, and not when it became a claim. |
| I2, brought by W1's fix | `Köln` matches both `[^;]{4}` and `[^;]{5}`. | The branch for a byte that is in no character also takes the bytes of a sound one. The fix stays, since W1 was worse. |
