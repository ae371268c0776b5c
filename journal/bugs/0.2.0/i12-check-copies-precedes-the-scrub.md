# I12. `check-copies` passes before a returned disk has been scrubbed (open)

**Found by** the tester of the fix for [Z4](z4-bad-sectors-are-never-refilled.md).

**How it showed.** Hosts were restarted in turn, each with a bad sector in the same chunk, and each as soon as `check-copies` passed. The recording was lost.

**Cause.** `check-copies` fails only for damage that is known. We had chosen not to let it wait for the scrub, which can take hours on a large host. Only `cluster status` says `checking` meanwhile.

**Not attempted yet.** It has no test.
