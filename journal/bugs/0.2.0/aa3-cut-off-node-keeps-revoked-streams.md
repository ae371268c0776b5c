# AA3. A node that had lost etcd went on streaming to revoked tokens

**Found by** the tester of the histories.

**How it showed.** A revoked token, an expired one and a removed reader each read 46 MB more from a node whose links to etcd were cut.

**Cause.** A response went on unless a check refused it. A check that could not be made counted as passed.

**Fix.** Each passed check clears a response for one second, and no frame leaves without that. Breaking the connection instead was weighed, but every election in etcd would then break all streams.

**Cost.** A stream stands still while etcd does, from its third second on. So does a reader's during a rebuild, unless it is the owner's.

**Test.** The last step of `a_querys_readers_follow_its_claims_and_a_node_without_etcd_sends_them_nothing`.
