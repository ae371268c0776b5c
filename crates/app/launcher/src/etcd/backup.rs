//! A backup of what only etcd holds: tokens, and queries with their answers.
//!
//! It is a list of keys rather than a snapshot of etcd's files. So it also works on an etcd that
//! belongs to the user, and restoring it is ordinary writing, which the rejoin guard need not know of.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_etcd::checksum::{self, Integrity};
use contrail_etcd::{Compare, CompareOp, Etcd, KeyValue, LOSS_NOTED_KEY, LOST_KEY, Txn, TxnOp};
use serde::{Deserialize, Serialize};

use super::client::Client;
use crate::site::Misuse;

const FORMAT: u32 = 1;
const EVERYTHING: &str = "/contrail/";
/// Left out, as is every key under a lease.
const NOT_KEPT: [&str; 6] = [
    // The store is the catalog's backup, and knows of later uploads and deletions too.
    "/contrail/catalog/",
    // This counts time in revisions, and another etcd's revisions would expire every query at once.
    "/contrail/expiry/",
    "/contrail/joined/",
    "/contrail/launcher/",
    "/contrail/store/",
    LOST_KEY,
];
/// These belong to running queries.
const KEPT_ALL_THE_SAME: [&str; 2] = ["/contrail/catalog/pins/", DELETED_UNDER_QUERIES];
/// Where queries find a recording that was deleted after they began.
const DELETED_UNDER_QUERIES: &str = "/contrail/catalog/kept/";
/// If etcd still has one of these keys of the backup, it has not lost its data. To add the others
/// could then bring back an ended session, or half of an expired query.
const MUST_BE_GONE: [&str; 2] = ["/contrail/tokens/", "/contrail/queries/"];
/// The first node to run writes this, so an etcd that is in use has it or one of [`MUST_BE_GONE`].
const CATALOG_MARK: &str = "/contrail/catalog/newest-mark";
/// Nodes take an empty value for the order to recover, and answer nothing until they have.
const REBUILD: &str = "/contrail/catalog/rebuild";
/// An etcd that was emptied lacks this, and gets nothing from the nodes' ledger until it has it.
const LEDGER_OPEN: &str = "/contrail/catalog/ledger-open";
/// Within this time every node has seen an order to recover.
const NODES_NOTICE_WITHIN: Duration = Duration::from_millis(1500);
const KEYS_PER_PAGE: i64 = 100;
/// Nodes read the tokens again when this is written, so it is the one key that is overwritten.
const TOKENS_VERSION: &str = "/contrail/tokens-version";
/// Below etcd's limits on one transaction, which are 128 operations and 1.5 MiB.
const BATCH_KEYS_MAX: usize = 100;
const BATCH_BYTES_MAX: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
struct Backup {
    format: u32,
    /// Tells this backup's unfinished restoration from another's.
    id: String,
    /// The ID of the cluster. Releases up to 0.2.0 wrote none.
    cluster: Option<String>,
    checksum: u32,
    /// Keys that were last written together are restored together, and in the order of those
    /// writes, by which queries expire.
    writes: Vec<Vec<Pair>>,
}

/// A key and its value, both in base 64.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Pair {
    key: String,
    value: String,
}

/// What a backup does if etcd has lost data.
#[derive(Clone, Copy, Debug)]
pub(crate) enum OnLoss {
    Refuse,
    /// Backs up what is left, and lets later backups do the same.
    Accept,
}

/// Returns the number of keys, which are all from one moment.
pub(crate) fn back_up(
    client: &Client,
    cluster_id: &str,
    on_loss: OnLoss,
    mut output: impl Write,
) -> Result<usize> {
    let mut entries = client.on_cluster(move |etcd| async move {
        let entries = etcd.list_in_pages(EVERYTHING, KEYS_PER_PAGE).await?;
        match on_loss {
            OnLoss::Refuse => check_nothing_is_lost(&entries)?,
            OnLoss::Accept if entries.iter().any(|entry| is_under(entry, &[LOST_KEY])) => {
                note_restored(&etcd).await?
            }
            OnLoss::Accept => {}
        }
        Ok(entries)
    })?;
    entries.retain(|entry| is_kept(entry) && !entry.is_damaged());
    // A query goes on as soon as it is restored, so its recording must be back by then.
    entries.sort_by_key(|entry| (!is_under(entry, &[DELETED_UNDER_QUERIES]), entry.mod_revision()));
    let pair = |entry: &KeyValue| Pair {
        key: BASE64_STANDARD.encode(entry.key()),
        value: BASE64_STANDARD.encode(entry.value()),
    };
    let writes = entries.chunk_by(|one, other| one.mod_revision() == other.mod_revision());
    let writes = Vec::from_iter(writes.map(|write| write.iter().map(pair).collect()));
    let id = uuid::Uuid::new_v4().to_string();
    let backup = Backup {
        format: FORMAT,
        id,
        cluster: Some(cluster_id.into()),
        checksum: checksum(&writes),
        writes,
    };
    serde_json::to_writer(&mut output, &backup)?;
    output.flush()?;
    Ok(entries.len())
}

/// Returns the number of keys. If it is cut short, running it again goes on where it stopped.
pub(crate) fn restore(client: &Client, cluster_id: &str, input: impl Read) -> Result<usize> {
    let not_whole = || Misuse("the input is not a whole backup".to_owned());
    let Backup { format, id, cluster, checksum: stated, writes } =
        serde_json::from_reader(input).with_context(not_whole)?;
    ensure!(format == FORMAT && stated == checksum(&writes), not_whole());
    if let Some(other) = cluster.as_ref().filter(|named| *named != cluster_id) {
        bail!(Misuse(format!("this is a backup of the cluster {other}, and not of {cluster_id}")));
    }
    let writes = split_large(writes);
    let progress_key = format!("/contrail/launcher/restored/{id}");
    let own_id = cluster_id.to_owned();
    client.on_cluster(|etcd| async move {
        if etcd.get(&progress_key).await?.is_none() {
            check_none_is_present(&etcd, &writes).await?;
            if cluster.is_none() {
                check_has_lost_data(&etcd, &own_id).await?;
            }
        }
        etcd.txn(Txn::new().and_then([hold_requests(None)])).await?;
        tokio::time::sleep(NODES_NOTICE_WITHIN).await;
        while restore_batch(&etcd, &progress_key, &writes).await? {}
        note_restored(&etcd).await?;
        Ok(writes.iter().map(Vec::len).sum())
    })
}

fn is_under(entry: &KeyValue, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| entry.key().starts_with(prefix.as_bytes()))
}

fn is_kept(entry: &KeyValue) -> bool {
    entry.lease() == 0 && (!is_under(entry, &NOT_KEPT) || is_under(entry, &KEPT_ALL_THE_SAME))
}

fn check_nothing_is_lost(entries: &[KeyValue]) -> Result<()> {
    let has_any = |prefixes| entries.iter().any(|entry| is_under(entry, prefixes));
    ensure!(
        !has_any(&[LOST_KEY]),
        "etcd has lost data, and has not been restored: run `contrail cluster restore` with an \
         earlier backup, or go on without one by `contrail cluster backup --accept-loss`"
    );
    ensure!(
        has_any(&[CATALOG_MARK]) || has_any(&MUST_BE_GONE),
        "etcd is empty: it has lost its data, or no node has run yet"
    );
    for entry in entries.iter().filter(|entry| is_kept(entry)) {
        entry
            .sound_value()
            .context("no backup was made; --accept-loss leaves damaged values out")?;
    }
    Ok(())
}

/// Returns false if nothing was left to restore.
async fn restore_batch(etcd: &Etcd, progress_key: &str, writes: &[Vec<Pair>]) -> Result<bool> {
    let progress = etcd.get(progress_key).await?;
    let done: usize = progress.as_ref().map_or(Ok(0), KeyValue::json)?;
    if done == writes.len() {
        return Ok(false);
    }
    let batch = first_batch(writes.get(done..).context("etcd's note of progress is wrong")?);
    let mut changes = batch.iter().flatten().map(put_back).collect::<Result<Vec<_>>>()?;
    changes.push(TxnOp::put(progress_key, (done + batch.len()).to_string(), None));
    // Half a restoration must not be backed up.
    changes.extend([TxnOp::put(LOST_KEY, "", None), hold_requests(None)]);
    let revision = progress.as_ref().map_or(0, KeyValue::mod_revision);
    let is_next = Compare::mod_revision(progress_key, CompareOp::Equal, revision);
    etcd.txn(Txn::new().when([is_next]).and_then(changes)).await?;
    Ok(true)
}

/// Lets backups succeed again, and the ledger bring back what came later.
async fn note_restored(etcd: &Etcd) -> Result<()> {
    let open = TxnOp::put(LEDGER_OPEN, "", None);
    let note = Txn::new().and_then([TxnOp::delete(LOST_KEY, None), hold_requests(Some(open))]);
    Ok(etcd.txn(note).await.map(drop)?)
}

/// A backup is out of date, so an etcd that was emptied must not be believed until a recovery has entered
/// the ledger. Nodes that are yet to notice the loss do not note it again.
fn hold_requests(also: Option<TxnOp>) -> TxnOp {
    let order = [REBUILD, LOSS_NOTED_KEY].map(|key| TxnOp::put(key, "", None));
    let was_emptied = Compare::version(LEDGER_OPEN, CompareOp::Equal, 0);
    TxnOp::txn(
        Txn::new().when([was_emptied]).and_then(Vec::from_iter(order.into_iter().chain(also))),
    )
}

/// A backup that names no cluster may be another's, whose tokens must not get into a sound etcd.
async fn check_has_lost_data(etcd: &Etcd, cluster_id: &str) -> Result<()> {
    ensure!(
        etcd.get(LOST_KEY).await?.is_some() || etcd.get(CATALOG_MARK).await?.is_none(),
        Misuse(format!(
            "etcd has not lost its data, and this backup names no cluster; if you are sure that it is \
             this one's, add \"cluster\":\"{cluster_id}\" to its JSON"
        ))
    );
    Ok(())
}

/// Replaces nothing that was written since the loss.
fn put_back(pair: &Pair) -> Result<TxnOp> {
    let key = BASE64_STANDARD.decode(&pair.key)?;
    // Release 0.1.0 backs up whatever it finds, checksums included.
    let (value, integrity) = checksum::strip(&key, &BASE64_STANDARD.decode(&pair.value)?);
    if integrity == Integrity::Damaged || key == LOST_KEY.as_bytes() {
        say!("{} is damaged or out of date, and is left out", key.escape_ascii());
        return Ok(TxnOp::txn(Txn::new()));
    }
    let put = TxnOp::put(&*key, value, None);
    if key == TOKENS_VERSION.as_bytes() {
        return Ok(put);
    }
    Ok(TxnOp::txn(Txn::new().when([Compare::version(key, CompareOp::Equal, 0)]).and_then([put])))
}

async fn check_none_is_present(etcd: &Etcd, writes: &[Vec<Pair>]) -> Result<()> {
    let keys = BTreeSet::from_iter(writes.iter().flatten().map(|pair| &pair.key));
    for prefix in MUST_BE_GONE {
        let present = etcd.list_in_pages(prefix, KEYS_PER_PAGE).await?;
        ensure!(
            present.iter().all(|entry| !keys.contains(&BASE64_STANDARD.encode(entry.key()))),
            Misuse(format!(
                "etcd has not lost its data: keys of this backup are still in {prefix}"
            ))
        );
    }
    Ok(())
}

/// Splits into single keys each write that no batch can hold. Those of queries and tokens are far smaller.
fn split_large(writes: Vec<Vec<Pair>>) -> Vec<Vec<Pair>> {
    let split = |write: Vec<Pair>| match is_within_limits(write.len(), bytes_in(&write)) {
        true => vec![write],
        false => write.into_iter().map(|pair| vec![pair]).collect(),
    };
    writes.into_iter().flat_map(split).collect()
}

fn first_batch(writes: &[Vec<Pair>]) -> &[Vec<Pair>] {
    let (mut keys, mut bytes) = (0, 0);
    let fits = |write: &&Vec<Pair>| {
        keys += write.len();
        bytes += bytes_in(write);
        is_within_limits(keys, bytes)
    };
    let count = writes.iter().take_while(fits).count();
    &writes[..count.max(1).min(writes.len())]
}

fn is_within_limits(keys: usize, bytes: usize) -> bool {
    keys <= BATCH_KEYS_MAX && bytes <= BATCH_BYTES_MAX
}

fn bytes_in(write: &[Pair]) -> usize {
    write.iter().map(|pair| pair.key.len() + pair.value.len()).sum()
}

fn checksum(writes: &[Vec<Pair>]) -> u32 {
    let texts = writes.iter().flatten().flat_map(|pair| [&pair.key, &pair.value]);
    texts.fold(0, |sum, text| crc32c::crc32c_append(sum, text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use etcd_client::Permission;

    use super::*;
    use crate::testing::TestCluster;

    fn back_up(client: &Client, on_loss: OnLoss, output: impl Write) -> Result<usize> {
        super::back_up(client, "ours", on_loss, output)
    }

    fn restore(client: &Client, input: &[u8]) -> Result<usize> {
        super::restore(client, "ours", input)
    }

    fn list(client: &Client, prefix: &'static str) -> Vec<KeyValue> {
        client.on_cluster(move |etcd| async move { Ok(etcd.list(prefix).await?) }).unwrap()
    }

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

    #[test]
    fn backup_and_restore_work_with_access_control() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        [&old, &new].into_iter().for_each(turn_on_access_control);
        old.etcd_put("/contrail/tokens/1", "token").unwrap();
        let mut file = Vec::new();
        back_up(old.etcd_client().unwrap(), OnLoss::Refuse, &mut file).unwrap();
        restore(new.etcd_client().unwrap(), &file[..]).unwrap();
        assert_eq!(new.etcd_get("/contrail/tokens/1").unwrap().unwrap(), "token");
    }

    #[test]
    fn an_emptied_etcd_is_not_backed_up_until_it_is_restored_or_the_loss_is_accepted() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        old.etcd_put("/contrail/tokens/1", "token").unwrap();
        let (client, mut file) = (new.etcd_client().unwrap(), Vec::new());
        back_up(old.etcd_client().unwrap(), OnLoss::Refuse, &mut file).unwrap();
        let attempt =
            |on_loss| back_up(client, on_loss, Vec::new()).map_err(|error| error.to_string());
        assert!(attempt(OnLoss::Refuse).unwrap_err().contains("is empty"));

        // The nodes rebuild the catalog, and users come back.
        for key in [LOST_KEY, CATALOG_MARK, "/contrail/queries/1"] {
            new.etcd_put(key, "").unwrap();
        }
        assert!(attempt(OnLoss::Refuse).unwrap_err().contains("has lost data"));
        restore(client, &file[..]).unwrap();
        assert_eq!(attempt(OnLoss::Refuse), Ok(2));

        new.etcd_put(LOST_KEY, "").unwrap();
        assert_eq!([attempt(OnLoss::Accept), attempt(OnLoss::Refuse)], [Ok(2), Ok(2)]);
    }

    #[test]
    fn another_clusters_backup_is_refused_and_a_nameless_one_needs_a_loss() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        old.etcd_put("/contrail/tokens/1", "token").unwrap();
        let (client, mut file) = (new.etcd_client().unwrap(), Vec::new());
        super::back_up(old.etcd_client().unwrap(), "theirs", OnLoss::Refuse, &mut file).unwrap();
        assert!(restore(client, &file).unwrap_err().to_string().contains("the cluster theirs"));

        let nameless = String::from_utf8(file).unwrap().replace(r#""cluster":"theirs","#, "");
        new.etcd_put(CATALOG_MARK, "").unwrap();
        let refusal = restore(client, nameless.as_bytes()).unwrap_err();
        assert!(refusal.to_string().contains("names no cluster"));
        assert_eq!(new.etcd_get("/contrail/tokens/1").unwrap(), None);
        new.etcd_put(LOST_KEY, "").unwrap();
        assert_eq!(restore(client, nameless.as_bytes()).unwrap(), 1);

        // A node was late to notice the loss.
        new.etcd_put(LOST_KEY, "").unwrap();
        restore(client, nameless.as_bytes()).unwrap();
        back_up(client, OnLoss::Refuse, Vec::new()).unwrap();
    }

    #[test]
    fn a_restoration_keeps_what_was_written_since_the_loss() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        let keys = ["/contrail/keys/repeated", "/contrail/links/run/data", TOKENS_VERSION];
        keys.iter().for_each(|key| old.etcd_put(key, "old").unwrap());
        old.etcd_put(CATALOG_MARK, "").unwrap();
        keys.iter().for_each(|key| new.etcd_put(key, "new").unwrap());
        // A node has left a mark, and is yet to notice the loss.
        new.etcd_put(CATALOG_MARK, "").unwrap();
        let mut file = Vec::new();
        back_up(old.etcd_client().unwrap(), OnLoss::Refuse, &mut file).unwrap();
        restore(new.etcd_client().unwrap(), &file[..]).unwrap();
        assert_eq!(keys.map(|key| new.etcd_get(key).unwrap().unwrap()), ["new", "new", "old"]);
        assert!(new.etcd_get(LOSS_NOTED_KEY).unwrap().is_some());
    }

    #[test]
    fn what_is_kept_for_a_running_query_is_restored_before_the_query() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        let queries = (0..BATCH_KEYS_MAX).map(|n| format!("/contrail/queries/{n}"));
        queries.for_each(|key| old.etcd_put(&key, "running").unwrap());
        let keys = ["/contrail/catalog/kept/run/folder", "/contrail/queries/0"];
        old.etcd_put(keys[0], "length").unwrap();
        let (client, mut file) = (new.etcd_client().unwrap(), Vec::new());
        back_up(old.etcd_client().unwrap(), OnLoss::Refuse, &mut file).unwrap();
        restore(client, &file[..]).unwrap();
        let [kept, query] = keys.map(|key| client.on_any(|it| it.revision_of(key)).unwrap());
        assert!((1..=query).contains(&kept), "{kept} and {query}");
    }

    #[test]
    fn a_write_that_passes_the_limits_of_one_transaction_is_restored() {
        let new = TestCluster::etcd(0).unwrap();
        let client = new.etcd_client().unwrap();
        let write = |prefix: &str, keys: usize, bytes: usize| {
            Vec::from_iter((0..keys).map(|n| Pair {
                key: BASE64_STANDARD.encode(format!("/contrail/{prefix}/{n:03}")),
                value: BASE64_STANDARD.encode("x".repeat(bytes)),
            }))
        };
        let writes =
            vec![write("strays", 128, 0), write("answers", 3, 800_000), write("tokens", 1, 1)];
        let backup = Backup {
            format: FORMAT,
            id: "1".into(),
            cluster: None,
            checksum: checksum(&writes),
            writes,
        };
        assert_eq!(restore(client, &serde_json::to_vec(&backup).unwrap()[..]).unwrap(), 132);
        let count = |prefix| list(client, prefix).len();
        let prefixes = ["/contrail/strays/", "/contrail/answers/", "/contrail/tokens/"];
        assert_eq!(prefixes.map(count), [128, 3, 1]);
    }

    #[test]
    fn a_backup_of_many_pages_is_restored_in_order_without_leases_or_the_catalog() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        let (from, to) = (old.etcd_client().unwrap(), new.etcd_client().unwrap());
        let put = |key: &str, value: &str, lifetime| {
            from.on_any(|member| member.put(key, value, lifetime)).unwrap();
        };
        let keys = Vec::from_iter((0..250).rev().map(|n| format!("/contrail/queries/{n:03}")));
        // The first five fill more than one transaction by their size alone.
        let value = |index: usize| "x".repeat(if index < 5 { 400_000 } else { index });
        keys.iter().enumerate().for_each(|(index, key)| put(key, &value(index), None));
        put("/contrail/owners/1", "leased", Some(Duration::from_secs(3600)));
        put("/contrail/catalog/names/day", "rebuilt", None);
        let mut file = Vec::new();
        assert_eq!(back_up(from, OnLoss::Refuse, &mut file).unwrap(), keys.len());

        assert!(restore(from, &file[..]).unwrap_err().to_string().contains("has not lost"));
        let changed = String::from_utf8(file.clone()).unwrap().replacen("eHh4", "eXl5", 1);
        for damaged in [&file[..file.len() - 1], changed.as_bytes()] {
            assert!(restore(to, damaged).unwrap_err().to_string().contains("not a whole backup"));
        }
        restore(to, &file[..]).unwrap();
        new.etcd_put(&keys[249], "changed since").unwrap();
        restore(to, &file[..]).unwrap();
        for (index, key) in keys[..249].iter().enumerate() {
            assert!(new.etcd_get(key).unwrap() == Some(value(index)));
        }
        assert_eq!(new.etcd_get(&keys[249]).unwrap().unwrap(), "changed since");
        let restored = list(to, "/contrail/queries/");
        assert!(restored.is_sorted_by(|low, high| low.mod_revision() >= high.mod_revision()));
    }
}
