//! Each user's share of the store's room for the ledger. Entries beyond it are not stored.
//!
//! The first node counts the live entries after each compaction, and each node adds what it has stored since.

use std::collections::BTreeMap;
use std::sync::Mutex;

use contrail_api::ApiError;
use contrail_etcd::{Etcd, KeyValue, Txn, TxnOp};

use super::Entry;
use super::index::Place;
use crate::stored::{encode, unavailable};

/// [`BytesByUser`], as last counted.
const COUNT_KEY: &str = "/contrail/catalog/ledger-bytes";
/// No user's entries take more than one part in this many of the store.
const STORE_DIVISOR: u64 = 50;

type BytesByUser = BTreeMap<String, u64>;

/// The revision of the count, and the count with this node's additions.
#[derive(Default)]
pub(super) struct Shares(Mutex<(i64, BytesByUser)>);

impl Shares {
    /// Those of `entries` that fit.
    pub(super) async fn admit(
        &self,
        etcd: &Etcd,
        store_bytes: u64,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<Entry>, ApiError> {
        let count = etcd.get(COUNT_KEY).await.map_err(unavailable)?;
        let (seen, used) = &mut *self.0.lock().unwrap();
        let revision = count.as_ref().map_or(0, KeyValue::mod_revision);
        if revision != *seen {
            (*seen, *used) = (revision, count.and_then(|it| it.json().ok()).unwrap_or_default());
        }
        let has_room =
            |user: &str| used.get(user).is_none_or(|&bytes| bytes < store_bytes / STORE_DIVISOR);
        entries.retain(|entry| entry.summary().payer.as_deref().is_none_or(has_room));
        Ok(entries)
    }

    pub(super) fn add(&self, stored: &[Entry]) {
        let used = &mut self.0.lock().unwrap().1;
        for (entry, user) in stored.iter().filter_map(|it| Some((it, it.summary().payer?))) {
            *used.entry(user).or_default() += encode(entry).len() as u64;
        }
    }
}

/// Writes nothing if the count has not changed.
pub(super) async fn note_count(etcd: &Etcd, live: &[Place<'_>]) -> Result<(), ApiError> {
    let mut count = BytesByUser::new();
    for Place { line, .. } in live {
        if let Some(user) = &line.summary.payer {
            *count.entry(user.clone()).or_default() += line.bytes as u64;
        }
    }
    let noted = etcd.get(COUNT_KEY).await.map_err(unavailable)?;
    if noted.and_then(|it| it.json::<BytesByUser>().ok()).unwrap_or_default() != count {
        let note = Txn::new().and_then([TxnOp::put(COUNT_KEY, encode(&count), None)]);
        etcd.txn(note).await.map_err(unavailable)?;
    }
    Ok(())
}
