//! Revocations across rebuilds and lost keys.

use super::*;

impl Node {
    async fn revoke(&self, id: &str) {
        eventually(async || !self.keeper.tokens.revoke(id).await.unwrap().pending).await;
    }

    async fn another(&self) -> Node {
        Node::start(self.cluster.clone(), self.store.clone()).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_that_a_node_has_read_before_a_rebuild_ended_let_nobody_in_afterwards() {
    let node = Node::of_new_cluster().await;
    let (IssuedToken { token, secret }, other) = (node.issue("ann").await, node.another().await);
    let (secret, Keeper { tokens, catalog, etcd, .. }) = (Secret::new(secret), &other.keeper);
    tokens.check(&secret).await.unwrap();
    // The rebuild brings the revocation back.
    node.revoke(&token.id).await;
    node.write(etcd.era().await.unwrap().next().begin()).await;
    eventually(async || catalog.check_etcd_now().await.is_ok()).await;
    assert_eq!(tokens.check(&secret).await.unwrap_err().code, ErrorCode::Unauthenticated);
    assert_eq!(tokens.check_again(&token).await.unwrap_err().code, ErrorCode::Unauthenticated);
}
