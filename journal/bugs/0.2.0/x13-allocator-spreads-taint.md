# X13. One upload's size was a source of other customers' replies

**Found by.** The tester of real services.

**How it showed.** The size touched 30 of 30 later replies.

**The cause.** The kit's free ranges were computed from it, and every later address from those.

**The fix.** Sizes and addresses are copied by branches before they enter the books of pages, of `malloc` or of unread input. The
first try missed `aligned_alloc`, which calls musl's allocator directly. The test showed that under `table`.

**Tests.** `the_size_of_one_block_or_read_is_no_source_of_later_addresses_or_counts`.
