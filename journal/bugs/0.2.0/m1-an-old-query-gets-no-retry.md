# M1. A query of five minutes fails when the only large node is restarted

**Mended.** It broke P7. The reviewer of the design found it by reading, and the tester of the review's leads showed it.

**How it showed.** The query had run for 300 s, and the node was away for 50. It failed as `over_budget`.

**Cause, fix and tests** are those of [U4](u4-an-old-job-gets-no-retry.md). The tester's case now ends `done`.
