# X15. About 4,100 waiting uploads crashed the service

**Found by.** The tester of real services.

**How it showed.** The kit's buffers used up the guest's memory.

**The cause.** Each connection had a bound, and all together had none.

**The fix.** Once the buffers take 32 MiB, each connection is paused after one message of 16 KiB, until that is read. Stopping all
reading would deadlock a program that wants another connection first. If memory runs out even so, that connection fails, and not
the run. Recorded nginx served on beside 4,500 delayed uploads, as Debian's did.

**Tests.** `uploads_that_wait_share_one_bound_and_can_be_read_in_any_order`.
