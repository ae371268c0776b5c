//! Moves to the store what a node of version 0.3.0 or earlier has left on its way there: entries of the ledger
//! and of the audit log in the node's data folder, and copies of audit entries in etcd.
//!
//! Each step can be repeated, since an object of the audit log is named by its content.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use contrail_api::{ApiError, AuditEntry};
use contrail_etcd::{DeleteOptions, Etcd, Txn, TxnOp};
use tokio::time::sleep;

use crate::audit::{AuditLog, Fingerprint};
use crate::ledger::{Entry, Ledger, sound_lines};
use crate::stored::{decode, unavailable};

/// `PROCESS/GENERATION/BATCH/NODE` holds a list of audit entries.
const COPIES: &str = "/contrail/audit/unstored/";
const BATCHES_PER_READ: i64 = 64;
/// Only a copy's own node can tell whether its disk has the entry too, so it gets this long to come first.
const OWNERS_HEAD_START: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct OldSpools<'a> {
    pub(crate) node: &'a str,
    pub(crate) data: &'a Path,
    pub(crate) etcd: &'a Etcd,
    pub(crate) ledger: &'a Arc<Ledger>,
    pub(crate) audit: &'a AuditLog,
}

/// `NUMBER.entries`, whose lines begin with a checksum.
struct SpoolFile {
    path: PathBuf,
    number: u64,
    text: Vec<u8>,
}

impl OldSpools<'_> {
    /// Never returns.
    pub(crate) async fn run(self) {
        until_done(|| self.store_ledger_entries()).await;
        until_done(|| self.store_own_audit_entries()).await;
        sleep(OWNERS_HEAD_START).await;
        until_done(|| self.store_copies(None, HashMap::new())).await;
        std::future::pending().await
    }

    pub(crate) async fn store_ledger_entries(&self) -> Result<(), ApiError> {
        for (number, path) in files_in(self.data.join("ledger")).await {
            let Some(file) = SpoolFile::read(number, path).await else { continue };
            self.ledger.check_store()?;
            Entry::all_in(&file.text).iter().for_each(|entry| _ = self.ledger.add(entry));
            self.ledger.until_stored(self.ledger.flush()).await?;
            _ = tokio::fs::remove_file(file.path).await;
        }
        Ok(())
    }

    pub(crate) async fn store_own_audit_entries(&self) -> Result<(), ApiError> {
        let (mut counts, mut stored) = (HashMap::new(), Vec::new());
        for (number, path) in files_in(self.data.join("audit")).await {
            let Some(file) = SpoolFile::read(number, path).await else { continue };
            let entries = spooled_audit_entries(&file.text);
            self.audit.store_recovered(file.number, &entries).await?;
            for entry in entries {
                *counts.entry(Fingerprint::of(&entry)).or_default() += entry.count;
            }
            stored.push(file.path);
        }
        self.store_copies(Some(self.node), counts).await?;
        for path in stored {
            _ = tokio::fs::remove_file(path).await;
        }
        Ok(())
    }

    /// Stores the copies of one `node` or of all, less the requests that are `stored` already.
    pub(crate) async fn store_copies(
        &self,
        node: Option<&str>,
        mut stored: HashMap<Fingerprint, u32>,
    ) -> Result<(), ApiError> {
        let mut by_process = BTreeMap::<u64, Vec<AuditEntry>>::new();
        for batch in self.etcd.list_in_pages(COPIES, BATCHES_PER_READ).await.map_err(unavailable)? {
            let key = String::from_utf8_lossy(&batch.key()[COPIES.len()..]);
            let [process, _, _, owner] = Vec::from_iter(key.splitn(4, '/'))[..] else { continue };
            let Ok(process) = u64::from_str_radix(process, 16) else { continue };
            if node.is_none_or(|node| node == owner) {
                let report = |error: &_| tracing::error!(%error, "some old audit entries are lost");
                let entries = decode::<Vec<AuditEntry>>(&batch).inspect_err(report);
                by_process.entry(process).or_default().extend(entries.unwrap_or_default());
            }
        }
        for (&process, written) in &mut by_process {
            let mut entries = with_last_counts(std::mem::take(written));
            entries.retain_mut(|entry| {
                let stored = stored.entry(Fingerprint::of(entry)).or_default();
                let common = entry.count.min(*stored);
                (entry.count, *stored) = (entry.count - common, *stored - common);
                entry.count > 0
            });
            self.audit.store_recovered(process, &entries).await?;
            let (prefix, all) =
                (format!("{COPIES}{process:016x}/"), DeleteOptions::new().with_prefix());
            let deletion = Txn::new().and_then([TxnOp::delete(prefix, Some(all))]);
            self.etcd.txn(deletion).await.map_err(unavailable)?;
        }
        Ok(())
    }
}

impl SpoolFile {
    /// A file that cannot be read stays for the node's next start.
    async fn read(number: u64, path: PathBuf) -> Option<SpoolFile> {
        let report =
            |error: &_| tracing::warn!(%error, ?path, "cannot read the entries in this file");
        let text = tokio::fs::read(&path).await.inspect_err(report).ok()?;
        Some(SpoolFile { path, number, text })
    }
}

async fn until_done<F: Future<Output = Result<(), ApiError>>>(step: impl Fn() -> F) {
    while let Err(error) = step().await {
        tracing::debug!(%error, "cannot store what an earlier release has left yet");
        sleep(RETRY_PAUSE).await;
    }
}

async fn files_in(folder: PathBuf) -> BTreeMap<u64, PathBuf> {
    let numbered = |file: std::fs::DirEntry| {
        let name = file.file_name();
        Some((u64::from_str_radix(name.to_str()?.strip_suffix(".entries")?, 16).ok()?, file.path()))
    };
    let list = move || {
        std::fs::read_dir(folder).into_iter().flatten().flatten().filter_map(numbered).collect()
    };
    tokio::task::spawn_blocking(list).await.unwrap_or_default()
}

/// Each line has a number and an entry, or only the number of an earlier line for one more request like it.
fn spooled_audit_entries(text: &[u8]) -> Vec<AuditEntry> {
    let mut entries = BTreeMap::<usize, AuditEntry>::new();
    for (number, json) in sound_lines(text).filter_map(|line| line.split_once(' ')) {
        let Ok(number) = number.parse() else { continue };
        if let Ok(entry) = serde_json::from_str(json) {
            entries.insert(number, entry);
        } else if let Some(entry) = entries.get_mut(&number) {
            entry.count = entry.count.saturating_add(1);
        }
    }
    entries.into_values().collect()
}

/// A copy that counts more than one request replaces the count of the latest like it.
fn with_last_counts(written: Vec<AuditEntry>) -> Vec<AuditEntry> {
    let (mut entries, mut places) = (Vec::<AuditEntry>::new(), HashMap::<_, usize>::new());
    for entry in written {
        let fingerprint = Fingerprint::of(&entry);
        if let Some(&place) = places.get(&fingerprint).filter(|_| entry.count > 1) {
            entries[place].count = entry.count.max(entries[place].count);
        } else {
            places.insert(fingerprint, entries.len());
            entries.push(entry);
        }
    }
    entries
}
