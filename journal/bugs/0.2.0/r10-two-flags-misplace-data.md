# R10. `MSG_TRUNC` overwrote memory, and `MADV_DONTNEED` cleared shared pages

**Found by.** The tester of the kit against Linux.

**How it showed.** Bytes that were to be skipped overwrote a variable. A shared page lost its value.

**The cause.** The kit ignored the first flag, and spared only pages of files from the second.

**The fix.** The bytes are discarded, and shared pages are kept. `MSG_OOB`, `MSG_FASTOPEN` and `MADV_REMOVE` were ignored too, and
now fail and are named.

**Tests.** `recv_can_discard_and_can_peek_at_all_that_it_waits_for`, `only_private_pages_are_cleared_when_they_are_not_needed`.
