# R9. `getrandom` was missing

**Found by.** The tester of the kit against Linux.

**How it showed.** A key stayed all zeros.

**The cause.** The kit did not define the call.

**The fix.** It does, with the machine's `random`.

**Tests.** `getrandom_fills_its_buffer`.
