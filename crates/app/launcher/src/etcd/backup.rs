//! Restores a backup of etcd that release 0.3.0 or an earlier one has made, or that [the upgrade](super::salvage) has.
//!
//! A backup is a list of keys. They are written below [`IMPORTED_PREFIX`], and the nodes take from there
//! what the store lacks. So restoring replaces nothing, and can be repeated.

use std::io::Read;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_etcd::checksum::{self, Integrity};
use contrail_etcd::{
    Compare, CompareOp, Etcd, IMPORT_READY_KEY, IMPORTED_PREFIX, KeyValue, Lease, MEMBERS_PREFIX,
    Txn, TxnOp,
};
use serde::{Deserialize, Serialize};

use super::client::Client;
use crate::site::Misuse;

const FORMAT: u32 = 1;
const EVERYTHING: &str = "/contrail/";
/// Below etcd's limits on one transaction, which are 128 operations and 1.5 MiB.
const BATCH_KEYS_MAX: usize = 100;
const BATCH_BYTES_MAX: usize = 1 << 20;
/// Is under the lease of the one who restores, since the keys of two backups would overwrite each other.
const TURN_KEY: &str = "/contrail/launcher/restoring";
const TURN_LEASE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize, Deserialize)]
struct Backup {
    format: u32,
    /// The ID of the cluster. Releases up to 0.2.0 wrote none.
    cluster: Option<String>,
    checksum: u32,
    writes: Vec<Vec<Pair>>,
}

/// A key and its value, both in base 64.
#[derive(Debug, Serialize, Deserialize)]
struct Pair {
    key: String,
    value: String,
}

/// Returns the number of keys, once the store has their contents. With `may_be_unnamed`, the operator
/// vouches for a backup that names no cluster.
pub(crate) fn restore(
    client: &Client,
    cluster_id: &str,
    may_be_unnamed: bool,
    input: impl Read,
) -> Result<usize> {
    let entries = read(input, cluster_id, may_be_unnamed)?;
    client.on_cluster(|etcd| async move {
        let lease = take_turn(&etcd).await?;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for (key, value) in &entries {
            if batch.len() == BATCH_KEYS_MAX || bytes + value.len() > BATCH_BYTES_MAX {
                write(&etcd, &lease, std::mem::take(&mut batch)).await?;
                bytes = 0;
            }
            batch.push(TxnOp::put(&**key, &**value, None));
            bytes += key.len() + value.len();
        }
        write(&etcd, &lease, batch).await?;
        write(&etcd, &lease, vec![TxnOp::put(IMPORT_READY_KEY, "", None)]).await?;
        if etcd.list(MEMBERS_PREFIX).await?.is_empty() {
            say!("waiting for a node to start, and to copy the backup to the store");
        }
        while etcd.get(IMPORT_READY_KEY).await?.is_some() {
            tokio::time::sleep(POLL).await;
        }
        // The turn is gone if etcd has been discarded meanwhile, and the keys with it.
        write(&etcd, &lease, Vec::new()).await?;
        etcd.revoke(lease.id()).await?;
        Ok(entries.len())
    })
}

/// A backup of the entries that a restore may have a use for.
pub(super) fn encode(cluster_id: &str, entries: &[KeyValue]) -> Vec<u8> {
    let is_kept = |entry: &&KeyValue| {
        let is_under = |prefix: &str| entry.key().starts_with(prefix.as_bytes());
        let is_in_store = is_under("/contrail/catalog/") && !is_under("/contrail/catalog/kept/");
        entry.lease() == 0 && !entry.is_damaged() && !is_in_store
    };
    let pair = |entry: &KeyValue| Pair {
        key: BASE64_STANDARD.encode(entry.key()),
        value: BASE64_STANDARD.encode(entry.value()),
    };
    let writes = vec![entries.iter().filter(is_kept).map(pair).collect()];
    let (cluster, checksum) = (Some(cluster_id.into()), checksum(&writes));
    serde_json::to_vec(&Backup { format: FORMAT, cluster, checksum, writes }).expect("it is JSON")
}

async fn take_turn(etcd: &Etcd) -> Result<Lease> {
    let lease = Lease::hold(etcd, TURN_LEASE).await?;
    let claim = Txn::new().when([Compare::version(TURN_KEY, CompareOp::Equal, 0)]);
    let claim = claim.and_then([TxnOp::put(TURN_KEY, lease.id().0.to_string(), lease.attach())]);
    while etcd.get(TURN_KEY).await?.is_none_or(|holder| holder.lease() != lease.id().0) {
        if !etcd.txn(claim.clone()).await?.succeeded() {
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(lease)
}

async fn write(etcd: &Etcd, turn: &Lease, changes: Vec<TxnOp>) -> Result<()> {
    let has_turn = Compare::value(TURN_KEY, CompareOp::Equal, turn.id().0.to_string());
    let response = etcd.txn(Txn::new().when([has_turn]).and_then(changes)).await?;
    ensure!(response.succeeded(), "etcd has started empty meanwhile: run the command again");
    Ok(())
}

/// Returns each value with the key under which it is imported.
fn read(
    input: impl Read,
    cluster_id: &str,
    may_be_unnamed: bool,
) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let not_whole = || Misuse("the input is not a whole backup".to_owned());
    let backup: Backup = serde_json::from_reader(input).with_context(not_whole)?;
    ensure!(backup.format == FORMAT && backup.checksum == checksum(&backup.writes), not_whole());
    // Another cluster's tokens must not get into this one.
    match &backup.cluster {
        Some(named) if named == cluster_id => {}
        Some(other) => bail!(Misuse(format!(
            "this is a backup of the cluster {other}, and not of {cluster_id}"
        ))),
        None if may_be_unnamed => {}
        None => bail!(Misuse(
            "this backup names no cluster; if you are sure that it is this one's, add --unnamed"
                .into()
        )),
    }
    let mut entries = Vec::new();
    for pair in backup.writes.iter().flatten() {
        let key = BASE64_STANDARD.decode(&pair.key).with_context(not_whole)?;
        let stored = BASE64_STANDARD.decode(&pair.value).with_context(not_whole)?;
        // Release 0.1.0 backed up whatever it found, checksums included.
        let (value, integrity) = checksum::strip(&key, &stored);
        match key.strip_prefix(EVERYTHING.as_bytes()).filter(|_| integrity != Integrity::Damaged) {
            Some(name) => entries.push(([IMPORTED_PREFIX.as_bytes(), name].concat(), value)),
            None => say!("{} is damaged, and is left out", key.escape_ascii()),
        }
    }
    Ok(entries)
}

fn checksum(writes: &[Vec<Pair>]) -> u32 {
    let texts = writes.iter().flatten().flat_map(|pair| [&pair.key, &pair.value]);
    texts.fold(0, |sum, text| crc32c::crc32c_append(sum, text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use etcd_client::Permission;
    use serde_json::json;

    use super::*;
    use crate::testing::TestCluster;

    /// Leaves the certificates of the cluster only the keys of Contrail.
    fn turn_on_access_control(cluster: &TestCluster) {
        let turn_on = |mut etcd: etcd_client::Client| async move {
            etcd.role_add("root").await?;
            etcd.role_add("contrail").await?;
            etcd.role_grant_permission(
                "contrail",
                Permission::read_write(EVERYTHING).with_prefix(),
            )
            .await?;
            for user in ["root", "etcd-0", "etcd-1", "etcd-2"] {
                etcd.user_add(user, "unused", None).await?;
                etcd.user_grant_role(user, if user == "root" { user } else { "contrail" }).await?;
            }
            etcd.auth_enable().await
        };
        let client = cluster.etcd_client().unwrap();
        let etcd = client.on_any(|member| member.call(|etcd| async { Ok(etcd) })).unwrap();
        crate::runtime::block_on(turn_on(etcd)).unwrap();
        assert!(cluster.etcd_put("/other", "").is_err());
    }

    /// One write, with values of these sizes.
    fn backup(sizes: impl Iterator<Item = usize>) -> String {
        let pair = |(number, bytes)| Pair {
            key: BASE64_STANDARD.encode(format!("/contrail/answers/{number:03}")),
            value: BASE64_STANDARD.encode("x".repeat(bytes)),
        };
        let writes = [Vec::from_iter(sizes.enumerate().map(pair))];
        let pairs = writes[0].iter().map(|it| json!({ "key": it.key, "value": it.value }));
        let (checksum, pairs) = (checksum(&writes), Vec::from_iter(pairs));
        json!({ "format": 1, "cluster": "ours", "checksum": checksum, "writes": [pairs] })
            .to_string()
    }

    #[test]
    fn a_backup_that_is_cut_changed_or_another_clusters_is_refused() {
        let text = backup([30].into_iter());
        assert_eq!(read(text.as_bytes(), "ours", false).unwrap().len(), 1);
        for (wrong, words) in [
            (&text[..text.len() - 1], "not a whole backup"),
            (&text.replacen("eHh4", "eXl5", 1), "not a whole backup"),
            (&text.replace("ours", "theirs"), "the cluster theirs"),
        ] {
            assert!(read(wrong.as_bytes(), "ours", true).unwrap_err().to_string().contains(words));
        }
    }

    #[test]
    fn a_backup_of_many_transactions_reaches_the_nodes_whole_under_access_control() {
        let cluster = TestCluster::etcd(0).unwrap();
        turn_on_access_control(&cluster);
        let (client, text) =
            (cluster.etcd_client().unwrap(), backup([800_000; 3].into_iter().chain(0..250)));
        std::thread::scope(|scope| {
            let restoring = scope.spawn(|| restore(client, "ours", false, text.as_bytes()));
            while cluster.etcd_get(IMPORT_READY_KEY).unwrap().is_none() {
                assert!(!restoring.is_finished(), "it has not waited for the nodes");
            }
            let imported = client.on_cluster(|etcd| async move {
                let imported = etcd.list_in_pages(IMPORTED_PREFIX, 100).await?;
                etcd.txn(Txn::new().and_then([TxnOp::delete(IMPORT_READY_KEY, None)])).await?;
                Ok(imported)
            });
            assert_eq!((imported.unwrap().len(), restoring.join().unwrap().unwrap()), (253, 253));
        });
    }
}
