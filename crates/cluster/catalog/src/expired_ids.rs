//! Remembering which lengths have expired, so that their IDs are not merely called unknown.
//!
//! A run's latest IDs are in one list. Older ones move on to one of many, by their first bytes, so that a
//! look reads only two lists of each run.

use std::collections::BTreeMap;
use std::sync::Arc;

use contrail_etcd::{Compare, CompareOp, TxnOp};
use contrail_recording::RecordingId;

use crate::shared_read::SharedRead;
use crate::state::{absent, folder_key, present};
use crate::{ATTEMPTS_MAX, Catalog, Error, UploadId};

/// They are removed in one transaction.
const LISTS: usize = 96;
const LATEST: usize = 0;
/// Together the lists hold a month of lengths. Earlier ones are merely unknown.
const IDS_PER_LIST_MAX: usize = 1024;
/// So much of each ID is kept. A match by chance changes only the words of an error.
const ID_BYTES: usize = 8;

pub(crate) type Reads = [SharedRead<Result<Arc<[u8]>, contrail_etcd::Error>>; LISTS];

impl Catalog {
    /// Whether a recording that is not in the catalog was a length of a run that still is.
    pub async fn has_expired(&self, id: RecordingId) -> Result<bool, Error> {
        // In this order, since an ID is entered in its second list before it leaves the first.
        Ok(self.is_in_list(LATEST, id).await? || self.is_in_list(list_of(&id.0), id).await?)
    }

    pub async fn note_expired(&self, run: UploadId, ids: &[RecordingId]) -> Result<(), Error> {
        let ids = Vec::from_iter(ids.iter().map(|id| &id.0[..ID_BYTES]));
        let latest = self.etcd.get(&key(LATEST, run)).await?;
        let latest = latest.iter().flat_map(|found| found.value().chunks(ID_BYTES));
        let mut older = BTreeMap::<_, Vec<_>>::new();
        for id in latest.chain(ids.iter().copied()).rev().skip(IDS_PER_LIST_MAX) {
            older.entry(list_of(id)).or_default().push(id);
        }
        for (list, ids) in older {
            self.add_to_list(list, run, &ids).await?;
        }
        self.add_to_list(LATEST, run, &ids).await
    }

    async fn is_in_list(&self, list: usize, id: RecordingId) -> Result<bool, Error> {
        let etcd = self.etcd.clone();
        let read = async move {
            let of_runs = etcd.list(&prefix(list)).await?;
            Ok(of_runs.iter().flat_map(|of_run| of_run.value()).copied().collect())
        };
        let all = self.expired_ids[list].get(read).await?;
        Ok(all.chunks(ID_BYTES).any(|known| id.0.starts_with(known)))
    }

    async fn add_to_list(&self, list: usize, run: UploadId, ids: &[&[u8]]) -> Result<(), Error> {
        let key = key(list, run);
        for _ in 0..ATTEMPTS_MAX {
            let found = self.etcd.get(&key).await?;
            let unchanged = found.as_ref().map_or(absent(&key), |found| {
                Compare::mod_revision(&*key, CompareOp::Equal, found.mod_revision())
            });
            let mut all = found.map(|found| found.value().to_vec()).unwrap_or_default();
            for &id in ids {
                if !all.chunks(ID_BYTES).any(|known| known == id) {
                    all.extend(id);
                }
                all.drain(..all.len().saturating_sub(IDS_PER_LIST_MAX * ID_BYTES));
            }
            let conditions = [unchanged, present(&folder_key(run))];
            if self.change(conditions, [TxnOp::put(&*key, all, None)]).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}

pub(crate) fn keys(run: UploadId) -> impl Iterator<Item = String> {
    (0..LISTS).map(move |list| key(list, run))
}

fn key(list: usize, run: UploadId) -> String {
    format!("{}{run}", prefix(list))
}

fn list_of(id: &[u8]) -> usize {
    1 + usize::from(u16::from_le_bytes([id[0], id[1]])) % (LISTS - 1)
}

/// `UPLOAD`: the first bytes of each ID.
fn prefix(list: usize) -> String {
    match list {
        LATEST => "/contrail/catalog/expired/".into(),
        _ => format!("/contrail/catalog/expired-{list}/"),
    }
}
