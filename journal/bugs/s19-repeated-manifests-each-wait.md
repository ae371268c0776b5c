# S19. Each repeat of a manifest waits for a link

**How it showed.** By reading. With `link_on_upload`, a user whose share is full could send one manifest again and again. Each repeat left a task that asked etcd every five seconds, for good, and was charged to nobody.

**Cause.** `link_uploaded` was started for each acknowledgement, and ended only once the link was admitted.

**Fix.** A node has one such task for each user and recording, so the user's quota bounds them. It ends if the token is revoked.

**Test.** `cluster/node/src/graphs.rs` `only_the_first_of_a_users_equal_uploads_waits_for_its_link`. It tests the new type, and so cannot run on the old code.

**Cost.** None.
