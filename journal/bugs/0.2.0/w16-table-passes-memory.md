# W16. `--with-events` passed `--memory`

**Found by** the tester of the clients.

**How it showed.** 318 MiB under a limit of 200.

**Cause.** A batch's 65,536 outputs were held at once.

**Fix.** At most 4,096 are.

**Test.** `memory_bounds_a_table_with_the_texts_of_long_binary_events`.
