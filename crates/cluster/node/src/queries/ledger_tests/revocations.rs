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

#[tokio::test(flavor = "multi_thread")]
async fn no_single_lost_key_brings_a_revoked_token_back_before_or_after_a_rebuild() {
    let node = Node::of_new_cluster().await;
    let first = node.cluster.client_settings().unwrap().token;
    let secrets = [first, Secret::new(node.issue("ann").await.secret)];
    let mut ids = Vec::new();
    for secret in &secrets {
        ids.push(node.keeper.tokens.check(secret).await.unwrap().id);
        node.revoke(ids.last().unwrap()).await;
    }
    for is_rebuilt in [false, true] {
        let keys_of_tokens = async || {
            let mut keys = node.snapshot().await;
            keys.retain(|it| ids.iter().any(|id| it.key_str().unwrap().contains(id)));
            keys
        };
        if is_rebuilt {
            for entry in keys_of_tokens().await {
                node.write(TxnOp::delete(entry.key(), None)).await;
            }
            node.another().await.keeper.catch_up().await.unwrap();
        }
        for lost in keys_of_tokens().await {
            node.write(TxnOp::delete(lost.key(), None)).await;
            let tokens = node.another().await.keeper.tokens;
            for secret in &secrets {
                assert!(tokens.check(secret).await.is_err(), "without {:?}", lost.key_str());
            }
            node.write(TxnOp::put(lost.key(), lost.value(), None)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_token_comes_back_revoked_only_if_a_revocation_has_meant_it() {
    let node = Node::of_new_cluster().await;
    let tokens = &node.keeper.tokens;
    for (number, (all_of, lost_user, is_meant)) in [
        (vec![Some(TokenParty::Nobody)], "leaver", false),
        (vec![Some(TokenParty::User)], "routing", false),
        (vec![Some(TokenParty::User)], "leaver", true),
        (vec![Some(TokenParty::Issuer)], "routing", true),
        (vec![None], "routing", true),
        (vec![Some(TokenParty::Issuer), Some(TokenParty::User)], "routing", true),
        (vec![Some(TokenParty::User), Some(TokenParty::Nobody)], "leaver", true),
    ]
    .into_iter()
    .enumerate()
    {
        // No two turns share a millisecond.
        tokio::time::sleep(Duration::from_millis(2)).await;
        let (lost, known) = (node.issue(lost_user).await, node.issue("leaver").await);
        node.write(TxnOp::delete(format!("/contrail/tokens/{}", lost.token.id), None)).await;
        for all_of in all_of {
            tokens.revoke_among(&known.token.id, all_of).await.unwrap();
        }
        eventually(async || node.keeper.catch_up_on_tokens().await.is_ok()).await;
        let outcome = tokens.check_afresh(&Secret::new(lost.secret)).await;
        assert_eq!(outcome.is_err(), is_meant, "case {number}: {outcome:?}");
    }
}
