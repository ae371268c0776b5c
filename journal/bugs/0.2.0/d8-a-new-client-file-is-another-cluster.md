# D8 (B3). A recorder takes its own cluster for another

**Found by** the testers of the clients and of the operator's tools.

**How it showed.** A service started with old nodes or an old authority. With the right `client.toml` in place, it never saved.

**Cause.** With no upload begun, a cluster had to have both a recorded node and a recorded authority.

**Fix.** A cluster also proves itself by accepting the token that the run was recorded with.

**Not mended.** If the token has changed too, nothing proves it. Remove `spool.json`, and upload the folder.

**Test.** `a_cluster_with_new_nodes_and_a_new_authority_proves_itself_by_the_spools_token`.
