//! Each user's share of the store's room for the ledger. A user who has filled it can start no further job.
//!
//! The first node counts the live entries after each compaction, and each node adds what it has stored since.
//! A store that does not report its size sets no limit.

use std::collections::BTreeMap;
use std::sync::Mutex;

use contrail_api::{ApiError, ErrorCode};
use contrail_catalog::Catalog;
use contrail_etcd::{Etcd, KeyValue, Txn, TxnOp};

use super::Entry;
use super::index::Place;
use crate::stored::{encode, unavailable};

/// [`BytesByUser`], as last counted.
const COUNT_KEY: &str = "/contrail/catalog/ledger-bytes";
/// No user's entries take more than one part in this many of the store.
const STORE_DIVISOR: u64 = 50;

type BytesByUser = BTreeMap<String, u64>;

#[derive(Default)]
pub(super) struct Shares(Mutex<State>);

#[derive(Default)]
struct State {
    limit_bytes: Option<u64>,
    /// The revision of the count.
    revision: i64,
    /// The count, with this node's additions.
    used: BytesByUser,
}

impl Shares {
    pub(super) fn check(&self, user: &str) -> Result<(), ApiError> {
        let state = self.0.lock().unwrap();
        match state.limit_bytes.zip(state.used.get(user)) {
            Some((limit, &used)) if used >= limit => Err(ApiError::new(
                ErrorCode::StoreFull,
                format!(
                    "the saved queries of {user} have filled their part of the store, which is {} MiB; \
                     {user} can ask again once some have expired, or an operator has added storage",
                    limit >> 20
                ),
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn charge(&self, user: String, entry: &Entry) {
        let bytes = encode(entry).len() as u64;
        *self.0.lock().unwrap().used.entry(user).or_default() += bytes;
    }

    /// Takes up the store's size and the latest count.
    pub(super) async fn refresh(&self, etcd: &Etcd, catalog: &Catalog) -> Result<(), ApiError> {
        let limit_bytes = catalog.space().await.map(|space| space.capacity_bytes / STORE_DIVISOR);
        let count = etcd.get(COUNT_KEY).await.map_err(unavailable)?;
        let (mut state, revision) =
            (self.0.lock().unwrap(), count.as_ref().map_or(0, KeyValue::mod_revision));
        state.limit_bytes = limit_bytes;
        if revision != state.revision {
            state.revision = revision;
            state.used = count.and_then(|it| it.json().ok()).unwrap_or_default();
        }
        Ok(())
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
