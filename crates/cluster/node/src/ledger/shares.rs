//! Each user's share of the store's room for the ledger. Entries beyond it are not stored.
//!
//! The first node counts all receipts every minute, and each node adds what it has stored since.

use std::collections::BTreeMap;
use std::sync::Mutex;

use contrail_api::ApiError;
use contrail_etcd::{Etcd, KeyValue, TxnOp};

use super::Entry;
use crate::stored::{encode, unavailable};

/// [`BytesByUser`], as last counted.
const COUNT_KEY: &str = "/contrail/catalog/ledger-bytes";
/// No user's entries take more than one part in this many of the store.
const STORE_DIVISOR: u64 = 50;

pub(super) type BytesByUser = BTreeMap<String, u64>;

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
        entries.retain(|entry| entry.payer().is_none_or(has_room));
        Ok(entries)
    }

    pub(super) fn add(&self, stored: &BytesByUser) {
        add_up(&mut self.0.lock().unwrap().1, stored);
    }
}

pub(super) fn bytes_of(entries: &[Entry]) -> BytesByUser {
    let mut bytes = BytesByUser::new();
    for (entry, user) in entries.iter().filter_map(|entry| Some((entry, entry.payer()?))) {
        *bytes.entry(user.into()).or_default() += encode(entry).len() as u64;
    }
    bytes
}

pub(super) fn add_up(total: &mut BytesByUser, more: &BytesByUser) {
    more.iter().for_each(|(user, bytes)| *total.entry(user.clone()).or_default() += bytes);
}

pub(super) fn note_count(count: &BytesByUser) -> TxnOp {
    TxnOp::put(COUNT_KEY, encode(count), None)
}
