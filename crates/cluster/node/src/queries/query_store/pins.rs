//! The recordings that a query keeps readable.
//!
//! A pin that names the query's user puts off the recording's expiry, and that user's deletion. Under one that names
//! nobody those go ahead, and only the bytes stay. A flow may look into every recording, so it names its user only
//! where it has arrived: a steady stream of flows would otherwise keep them all.

use contrail_api::ApiError;
use contrail_catalog::Catalog;
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, Lease, Txn, TxnOp, TxnResponse};
use contrail_recording::RecordingId;
use futures::future::try_join_all;

use super::QueryStore;
use super::keys::{DEBTS, QUERIES, key, running_prefix};
use crate::queries::record::Record;
use crate::stored::{encode, unavailable};

/// etcd allows 128 operations in a transaction. For a nested one it deducts the number of its parent's
/// conditions or of its changes, whichever is greater.
const PINS_PER_BATCH: usize = 100;

impl QueryStore {
    /// For a flow that is about to be saved under `lease`. Fails unless all its recordings are still there.
    ///
    /// No transaction can check so many. So they are pinned first, under that lease, and checked afterwards.
    pub(super) async fn pin_scope(
        &self,
        id: QueryId,
        record: &Record,
        lease: &Lease,
    ) -> Result<(), ApiError> {
        let others = besides_its_own(record);
        // A late copy must not touch the pins of the saved flow.
        let unless_saved = async |changes: Vec<TxnOp>| {
            let is_unsaved = Compare::create_revision(key(QUERIES, id), CompareOp::Equal, 0);
            self.txn(Txn::new().when([is_unsaved]).and_then(changes)).await
        };
        let pin = |it| TxnOp::put(contrail_catalog::pin_key(it, id), "", lease.attach());
        if others.is_empty() || !unless_saved(in_batches(&others, pin)).await?.succeeded() {
            return Ok(());
        }
        let checks = others.chunks(PINS_PER_BATCH).map(|batch| {
            let all_exist = Vec::from_iter(batch.iter().copied().map(contrail_catalog::exists));
            self.txn(Txn::new().when(all_exist))
        });
        if try_join_all(checks).await?.iter().all(TxnResponse::succeeded) {
            return Ok(());
        }
        unless_saved(unpin(id, &others)).await?;
        Err(unavailable("a snapshot of a run that the flow may need has just gone; ask again"))
    }

    /// For a recording that a flow has reached. It does nothing once the flow has ended.
    pub(in crate::queries) async fn pin_as_used(
        &self,
        id: QueryId,
        user: &str,
        recording: RecordingId,
    ) -> Result<(), ApiError> {
        let is_running = Compare::version(key(&running_prefix(user), id), CompareOp::Greater, 0);
        let pin = contrail_catalog::pin(recording, id, user);
        self.txn(Txn::new().when([is_running]).and_then([pin])).await.map(drop)
    }
}

/// The pins of a query that has ended name no user, since an owed answer may wait for days between its attempts.
///
/// Pins that the query's end might leave behind are listed with the debts, where a reaper finds them.
pub(super) fn pin(id: QueryId, record: &Record) -> Vec<TxnOp> {
    let (is_running, others) = (record.state.needs_coordinator(), besides_its_own(record));
    let mut changes = in_batches(&others, |recording| contrail_catalog::pin(recording, id, ""));
    let user = if is_running { &record.user } else { "" };
    changes.push(contrail_catalog::pin(record.recording(), id, user));
    if !is_running || !others.is_empty() {
        changes.push(TxnOp::put(key(DEBTS, id), encode(&pinned_by(record)), None));
    }
    changes
}

pub(super) fn unpin(id: QueryId, pinned: &[RecordingId]) -> Vec<TxnOp> {
    let mut changes = in_batches(pinned, |it| contrail_catalog::unpin(it, id));
    changes.push(TxnOp::delete(key(DEBTS, id), None));
    changes
}

/// For a query that ends. One that was saved up to 0.3.0 lacks the counts with which a later length could stand
/// in for its own. So a fresh length stays until that query expires.
pub(super) fn pin_if_without_counts(id: QueryId, record: &Record) -> Option<TxnOp> {
    let needs_length = record.counts.is_none() && record.state.told_answer().is_some();
    needs_length.then(|| TxnOp::put(Catalog::fresh_pin_key(record.recording(), id), "", None))
}

pub(super) fn pinned_by(record: &Record) -> Vec<RecordingId> {
    [vec![record.recording()], besides_its_own(record)].concat()
}

fn besides_its_own(record: &Record) -> Vec<RecordingId> {
    let Some(across) = record.across() else { return Vec::new() };
    let mut listed = std::collections::HashSet::from([record.recording()]);
    across.scope.recordings().filter(|&recording| listed.insert(recording)).collect()
}

fn in_batches(recordings: &[RecordingId], change: impl Fn(RecordingId) -> TxnOp) -> Vec<TxnOp> {
    let changes = Vec::from_iter(recordings.iter().copied().map(change));
    changes.chunks(PINS_PER_BATCH).map(|batch| TxnOp::txn(Txn::new().and_then(batch))).collect()
}
