# S5. Lists take etcd's memory

**How it showed.** One user filled a quota of labels, and listed recordings on 100 connections. A member of etcd went from 0.14 to 1.5 GiB.

**Cause.** Each list and each new upload read the whole catalog for itself, and a slow read was repeated on other members.

**Fix.** `cluster/catalog/src/shared_read.rs`: a node makes one such read at a time, and all who ask meanwhile share the next. So every caller still sees all earlier writes. Callers share the decoded
folders too, and a list of recordings, which must copy them, takes one of four turns.

**Test.** `all_who_ask_during_a_read_share_the_next_and_none_gets_the_old_one`, beside the code. It tests the new type, and so cannot run on the old code. No test measures etcd's memory.

**Cost.** A list may wait for two reads instead of one.
