# V2. After `RECORDING STOPPED` the recorder reports its run as idle

**Found by** the tester of the recorder.

**How it showed.** A backend served on unrecorded, its `saved_until` kept moving, and flows and searches called themselves complete.

**Cause.** `LatestEvent` stood still once the guest ran unrecorded, and so the last length seemed to have every event.

**Fix.** Before the guest goes on, the recorder moves `LatestEvent` beyond every length. Asking the spool's stage would have left a moment in which the guest had already served.

**Test.** `serve` in the recorder's `tests.rs` asserts it, for a full manifest and for a full, broken or hung disk.
