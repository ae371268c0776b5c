# G7. A bounded flow was shown as the whole

**Found by** the tester of the page.

**How it showed.** A flow with `--to` had the same title as the whole, and 1 output of 135.

**Cause.** Nothing showed `status.across`.

**Fix.** The answer and the list give the bounds, and a button asks without them.

**Test.** In a browser, "a bounded flow shows its bounds".
