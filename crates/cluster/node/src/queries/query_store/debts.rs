//! Queries that are done, and whose answers are still owed to the store. Each keeps the recordings that it needs.

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, Txn, TxnOp};
use contrail_recording::RecordingId;

use super::keys::{DEBTS, QUERIES, id_in, key};
use super::pins::{pin, pinned_by, unpin};
use super::{QuerySnapshot, QueryStore};
use crate::queries::record::Record;
use crate::stored::{decode, unavailable};

pub(in crate::queries) struct Debt {
    pub(in crate::queries) id: QueryId,
    pinned: Vec<RecordingId>,
}

impl QueryStore {
    pub(in crate::queries) async fn debts(&self) -> Result<Vec<Debt>, ApiError> {
        let entries = self.etcd.list(DEBTS).await.map_err(unavailable)?;
        entries.iter().map(|entry| Ok(Debt { id: id_in(entry)?, pinned: decode(entry)? })).collect()
    }

    /// Lets the recordings go, if the query is still as `seen`, or still unknown.
    pub(in crate::queries) async fn forget_debt(
        &self,
        Debt { id, pinned }: &Debt,
        seen: Option<&QuerySnapshot>,
    ) -> Result<(), ApiError> {
        let revision = seen.map_or(0, |snapshot| snapshot.record_revision);
        let is_unchanged = Compare::mod_revision(key(QUERIES, id), CompareOp::Equal, revision);
        self.txn(Txn::new().when([is_unchanged]).and_then(unpin(*id, pinned))).await.map(drop)
    }
}

/// For the transaction that ends a query. It keeps its recordings if its answer is owed, and else lets them go.
pub(super) fn settle(id: QueryId, record: &Record) -> Vec<TxnOp> {
    if record.state.is_owed() {
        pin(id, record)
    } else if record.across().is_some_and(|across| across.is_abridged()) {
        // The record no longer names them. Any that are still pinned are listed with the debts, for a reaper.
        Vec::new()
    } else {
        unpin(id, &pinned_by(record))
    }
}
