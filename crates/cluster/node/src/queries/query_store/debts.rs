//! Jobs that have ended, and still owe the store their answer or the news of their end.
//!
//! Until the store has both, a query may have to run again, and so it keeps the recordings that it needs. Whoever
//! ended the job settles its debt, and a reaper does if that node has died.

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, KeyValue, Txn, TxnOp};
use contrail_recording::RecordingId;

use super::keys::{DEBTS, QUERIES, id_in, key};
use super::pins::{pin, pinned_by, unpin};
use super::{QuerySnapshot, QueryStore};
use crate::queries::record::{Job, Record};
use crate::stored::{decode, encode, unavailable};

pub(in crate::queries) struct Debt {
    pub(in crate::queries) id: QueryId,
    pinned: Vec<RecordingId>,
}

impl QueryStore {
    pub(in crate::queries) async fn debts(&self) -> Result<Vec<Debt>, ApiError> {
        let entries = self.etcd.list(DEBTS).await.map_err(unavailable)?;
        entries.iter().map(read_debt).collect()
    }

    /// Call it once the store has a job's end. If it fails, a reaper does the same.
    pub(in crate::queries) async fn settle_debt(&self, id: QueryId) -> Result<(), ApiError> {
        let debt = async { self.etcd.get(&key(DEBTS, id)).await.map_err(unavailable) };
        let (debt, snapshot) = tokio::try_join!(debt, self.read(id))?;
        let state = &snapshot.record.state;
        match debt.filter(|_| !state.needs_coordinator() && !state.is_owed()) {
            Some(debt) => self.forget_debt(&read_debt(&debt)?, Some(&snapshot)).await,
            None => Ok(()),
        }
    }

    /// Stores the job's end and then lets the recordings go, if the job is still as `seen`, or still unknown.
    pub(in crate::queries) async fn forget_debt(
        &self,
        Debt { id, pinned }: &Debt,
        seen: Option<&QuerySnapshot>,
    ) -> Result<(), ApiError> {
        if let Some(seen) = seen {
            self.confirm_in_ledger(seen).await?;
        }
        let revision = seen.map_or(0, |snapshot| snapshot.record_revision);
        let is_unchanged = Compare::mod_revision(key(QUERIES, id), CompareOp::Equal, revision);
        self.txn(Txn::new().when([is_unchanged]).and_then(unpin(*id, pinned))).await.map(drop)
    }
}

fn read_debt(entry: &KeyValue) -> Result<Debt, ApiError> {
    Ok(Debt { id: id_in(entry)?, pinned: decode(entry)? })
}

/// For the transaction that ends a job. With `awaits_store`, the ledger does not have that end yet.
///
/// The pins that stay name no user, so they put off no deletion, and keep only the bytes.
pub(super) fn at_end(id: QueryId, record: &Record, awaits_store: bool) -> Vec<TxnOp> {
    // Such a record no longer names its recordings. Any that are still pinned are listed with the debts.
    let is_abridged = record.across().is_some_and(|across| across.is_abridged());
    match record.job {
        Job::Query(_) if record.state.is_owed() => pin(id, record),
        // A link needs no recording that has been deleted, since its graph goes with that.
        Job::Link(_) if awaits_store => {
            vec![TxnOp::put(key(DEBTS, id), encode(&Vec::<RecordingId>::new()), None)]
        }
        Job::Link(_) => Vec::new(),
        Job::Query(_) => match (awaits_store, is_abridged) {
            (true, false) => pin(id, record),
            (true, true) => {
                let is_unlisted = Compare::version(key(DEBTS, id), CompareOp::Equal, 0);
                vec![TxnOp::txn(Txn::new().when([is_unlisted]).and_then(pin(id, record)))]
            }
            (false, false) => unpin(id, &pinned_by(record)),
            (false, true) => Vec::new(),
        },
    }
}
