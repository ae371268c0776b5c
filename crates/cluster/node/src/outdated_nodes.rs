//! A node does not serve beside nodes of release 0.3.0 or earlier, since those acknowledge what only
//! etcd has, and misread what later releases store.

use std::time::Duration;

use anyhow::ensure;
use contrail_peers::{LEASE_LIFE, Roster, UPGRADE_ADVICE};
use tokio::time::{Instant, sleep, timeout};

/// Long enough for a node that has been killed to drop off the list.
const PATIENCE: Duration = LEASE_LIFE.saturating_mul(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A node starts even if etcd is down, so that it can say so.
const ETCD_PATIENCE_AT_START: Duration = Duration::from_secs(1);

/// Returns once etcd lists no outdated node, and fails if one stays on the list.
pub(crate) async fn require_none(roster: &Roster) -> anyhow::Result<()> {
    let mut first_seen = None;
    loop {
        if let Ok(names) = roster.outdated_members().await {
            if names.is_empty() {
                return Ok(());
            }
            ensure!(
                first_seen.get_or_insert_with(Instant::now).elapsed() < PATIENCE,
                "an earlier release still runs on {}. {UPGRADE_ADVICE}",
                names.join(", ")
            );
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Like [`require_none`], but returns false if etcd does not answer.
pub(crate) async fn require_none_at_start(roster: &Roster) -> anyhow::Result<bool> {
    match timeout(ETCD_PATIENCE_AT_START, roster.outdated_members()).await {
        Ok(Ok(names)) if names.is_empty() => Ok(true),
        Ok(Ok(_)) => require_none(roster).await.map(|()| true),
        _ => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use contrail_etcd::{MEMBERS_PREFIX, Txn, TxnOp};
    use contrail_launcher::testing::TestCluster;

    use super::*;
    use crate::tokens::tests::{connect, eventually};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_refuses_to_start_beside_one_of_an_earlier_release() {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(2)).unwrap();
        let etcd = connect(&cluster).await;
        let [new, old] = [0, 1].map(|n| crate::introduce(&cluster.node_settings(n).unwrap()));
        let roster = Roster::new(etcd.clone(), new);
        let checks = async {
            eventually(async || etcd.list(MEMBERS_PREFIX).await.is_ok_and(|it| it.len() == 1))
                .await;
            require_none(&roster).await.unwrap();

            let key = format!("{MEMBERS_PREFIX}{}", old.peer.id);
            let as_it_lists_itself = TxnOp::put(key, serde_json::to_vec(&old).unwrap(), None);
            etcd.txn(Txn::new().and_then([as_it_lists_itself])).await.unwrap();
            let refusal = require_none(&roster).await.unwrap_err().to_string();
            assert!(refusal.contains("node-1") && refusal.contains("stop every node"), "{refusal}");
        };
        tokio::select! {
            () = roster.attend(|| true, || ()) => unreachable!("it never returns"),
            () = checks => {}
        }
    }
}
