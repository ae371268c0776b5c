//! What the [ledger](crate::ledger) keeps of a job, and how an etcd that has lost it gets it back.

use std::cmp::Reverse;
use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, Etcd, GetOptions, SortOrder, SortTarget, Txn, TxnOp};
use contrail_settings::Limits;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::keys::{DIVISIONS, QUERIES, ended_prefix, id_in, key, large_prefix};
use super::{
    QuerySnapshot, QueryStore, RECORDS_PER_READ, StoredAnswer, disown, end, is_large, put_answer,
    start,
};
use crate::ledger::{self, Entry};
use crate::metrics::QueryMetrics;
use crate::queries::record::{Job, Record, unix_milliseconds};
use crate::queries::sinks::Division;
use crate::queries::{CONFLICTS_MAX, contended};
use crate::stored::{decode, encode, unavailable};

/// A job as one change left it.
#[derive(Serialize, Deserialize)]
pub(crate) struct JobEntry {
    id: QueryId,
    record: Record,
    /// Its answer's, in base 64.
    index: Option<String>,
    packed_bytes: u64,
}

/// How a query's sinks were divided into ranges.
#[derive(Serialize, Deserialize)]
pub(crate) struct DivisionEntry {
    id: QueryId,
    division: Division,
}

/// Tells a job that has expired from one that etcd has lost.
#[derive(Clone, Copy)]
pub(crate) struct Retention {
    milliseconds: u64,
    /// A job has expired once so many more have ended.
    count: u64,
    /// Then etcd's revisions do not say which jobs ended last, and must be put in order again.
    is_after_loss: bool,
}

/// Brings each job up to its furthest entry, unless it has expired.
pub(crate) async fn restore_jobs(
    etcd: &Etcd,
    mut entries: Vec<JobEntry>,
    retention: Retention,
) -> Result<(), ApiError> {
    let query_store = QueryStore::new(etcd.clone(), QueryMetrics::default().failed);
    entries.sort_by_key(|entry| (entry.id, Reverse((rank(&entry.record), entry.packed_bytes))));
    entries.dedup_by_key(|entry| entry.id);
    entries.sort_by_key(|entry| (!entry.has_ended(), last_time(&entry.record)));
    let mut horizons = HashMap::new();
    for some in entries.chunks(RECORDS_PER_READ) {
        let saved = query_store.read_records(&Vec::from_iter(some.iter().map(|it| it.id))).await?;
        let mut queries = Vec::new();
        for entry in some {
            let is_lost = match saved.iter().find(|saved| saved.id == entry.id) {
                Some(saved) => rank(&entry.record) > rank(&saved.record),
                None => {
                    let ended = ended_prefix(&entry.record);
                    if !horizons.contains_key(ended) {
                        horizons.insert(ended, query_store.expired_until(ended, retention).await?);
                    }
                    last_time(&entry.record) > horizons[ended]
                }
            };
            match entry.record.job {
                _ if !is_lost => {}
                Job::Query(_) => queries.push(query_store.restore(entry)),
                // In turn, since one that ends frees its key for the next.
                Job::Link(_) => query_store.restore(entry).await?,
            }
        }
        try_join_all(queries).await?;
        if retention.is_after_loss {
            query_store
                .txn(Txn::new().and_then(Vec::from_iter(saved.iter().map(expire_last))))
                .await?;
        }
    }
    Ok(())
}

/// A job that ended between etcd's loss and its restore is newer than all that came back.
fn expire_last(saved: &QuerySnapshot) -> TxnOp {
    let ended = key(ended_prefix(&saved.record), saved.id);
    let has_ended = Compare::version(&*ended, CompareOp::Greater, 0);
    TxnOp::txn(Txn::new().when([has_ended]).and_then([TxnOp::put(
        ended,
        &*saved.record.user,
        None,
    )]))
}

impl Retention {
    pub(crate) fn of(limits: &Limits) -> Retention {
        let milliseconds = limits.query_retention_seconds.saturating_mul(1000);
        Retention { milliseconds, count: limits.queries_kept, is_after_loss: false }
    }

    pub(crate) fn after_loss(self) -> Retention {
        Retention { is_after_loss: true, ..self }
    }
}

impl JobEntry {
    /// `None` for an administrator.
    pub(crate) fn payer(&self) -> Option<&str> {
        (!self.record.by_administrator).then_some(&self.record.user)
    }

    pub(crate) fn key(&self) -> String {
        key(QUERIES, self.id)
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.record.state.has_ended()
    }
}

impl DivisionEntry {
    pub(crate) fn key(&self) -> String {
        key(QUERIES, self.id)
    }

    /// Does nothing unless etcd has the query.
    pub(crate) async fn enter(&self, etcd: &Etcd) -> Result<(), ApiError> {
        let conditions = [
            Compare::version(self.key(), CompareOp::Greater, 0),
            Compare::version(key(DIVISIONS, self.id), CompareOp::Equal, 0),
        ];
        let put = TxnOp::put(key(DIVISIONS, self.id), encode(&self.division), None);
        etcd.txn(Txn::new().when(conditions).and_then([put])).await.map(drop).map_err(unavailable)
    }
}

impl QueryStore {
    /// Returns the division that holds, which is the first that was ever saved.
    pub(in crate::queries) async fn save_division(
        &self,
        id: QueryId,
        division: Division,
    ) -> Result<Division, ApiError> {
        DivisionEntry { id, division }.enter(&self.etcd).await?;
        self.division(id).await?.ok_or_else(|| super::unknown_query(id))
    }

    /// Every reader adds it to the ledger, since whoever saved it may have died just then.
    pub(in crate::queries) async fn division(
        &self,
        id: QueryId,
    ) -> Result<Option<Division>, ApiError> {
        let found = self.etcd.get(&key(DIVISIONS, id)).await.map_err(unavailable)?;
        let division = found.as_ref().map(decode).transpose()?;
        if let Some((ledger, division)) = self.ledger.as_ref().zip(division) {
            ledger.add_once(Entry::Division(DivisionEntry { id, division })).await;
        }
        Ok(division)
    }

    /// Call it once etcd has `record`, and before any user hears of that.
    pub(in crate::queries) async fn add_to_ledger(
        &self,
        id: QueryId,
        record: &Record,
        stored: Option<&StoredAnswer>,
    ) {
        let Some(ledger) = &self.ledger else { return };
        let entry = JobEntry {
            id,
            record: record.clone(),
            index: stored.map(|stored| BASE64_STANDARD.encode(&stored.index)),
            packed_bytes: stored.map_or(0, |stored| stored.packed_bytes),
        };
        ledger.add(Entry::Job(entry.into())).await;
    }

    /// Call it before a repeated request is answered from what etcd has.
    pub(in crate::queries) async fn confirm_in_ledger(&self, saved: &QuerySnapshot) {
        let Some(ledger) = &self.ledger else { return };
        let index = (!saved.index.is_empty()).then(|| BASE64_STANDARD.encode(&saved.index));
        let entry = JobEntry { id: saved.id, record: saved.record.clone(), index, packed_bytes: 0 };
        ledger.add_once(Entry::Job(entry.into())).await;
    }

    /// The time up to which a job that is listed under `ended` may have expired.
    async fn expired_until(&self, ended: &str, retention: Retention) -> Result<u64, ApiError> {
        let by_age = unix_milliseconds().saturating_sub(retention.milliseconds);
        let (count, kept) = (self.count(ended).await?, retention.count);
        if retention.is_after_loss || count < kept {
            return Ok(by_age);
        }
        let oldest = GetOptions::new().with_prefix().with_limit((count - kept + 1) as i64);
        let oldest = oldest.with_keys_only().with_sort(SortTarget::Mod, SortOrder::Ascend);
        let oldest = self.etcd.range(ended, oldest).await.map_err(unavailable)?;
        let first_kept = Vec::from_iter(oldest.kvs().last().and_then(|found| id_in(found).ok()));
        let first_kept = self.read_records(&first_kept).await?;
        Ok(first_kept.iter().map(|it| last_time(&it.record)).fold(by_age, u64::max))
    }

    async fn restore(&self, entry: &JobEntry) -> Result<(), ApiError> {
        for _ in 0..CONFLICTS_MAX {
            let revision = match self.read(entry.id).await {
                Ok(saved) if rank(&saved.record) >= rank(&entry.record) => return Ok(()),
                Ok(saved) if has_replaced_answer(&saved, entry) => return Ok(()),
                Ok(saved) => saved.record_revision,
                Err(error) if error.code == ErrorCode::UnknownQuery => 0,
                // Nothing says whether a damaged record was ahead of the entry.
                Err(error) if error.code == ErrorCode::Internal => return Ok(()),
                Err(error) => return Err(error),
            };
            let unchanged = Compare::mod_revision(entry.key(), CompareOp::Equal, revision);
            let restore = Txn::new()
                .when([unchanged, ledger::is_open()])
                .and_then(self.changes_for(entry).await?);
            if self.txn(restore).await?.succeeded() {
                tracing::info!(query = %entry.id, "entered again what etcd had lost of a job");
                return Ok(());
            }
        }
        Err(contended())
    }

    async fn changes_for(&self, entry: &JobEntry) -> Result<Vec<TxnOp>, ApiError> {
        let (id, record) = (entry.id, &entry.record);
        let mut changes = match record.state.needs_coordinator() {
            true => [start(id, record), disown(id, record)].concat(),
            false => end(id, record),
        };
        if let Job::Link(link) = record.job {
            let Some(cancelled) = record.cancelled_by("a later link", None) else {
                return Ok(changes);
            };
            if self.running_link(link.recording, link.policy).await?.is_some() {
                return Ok(end(id, &cancelled));
            }
        }
        let idempotency_key = record.idempotency_key.as_str();
        let is_free = Compare::version(idempotency_key, CompareOp::Equal, 0);
        let take_key = TxnOp::put(idempotency_key, encode(&id.to_string()), None);
        changes.push(TxnOp::txn(Txn::new().when([is_free]).and_then([take_key])));
        if is_large(record) {
            changes.push(TxnOp::put(key(&large_prefix(record), id), "", None));
        }
        if let Some(Ok(index)) = entry.index.as_ref().map(|index| BASE64_STANDARD.decode(index)) {
            let stored = StoredAnswer { index, packed_bytes: entry.packed_bytes };
            changes.extend(put_answer(id, record, &stored));
        }
        Ok(changes)
    }
}

/// It never falls while etcd loses nothing. Of two endings the earlier holds, since users may have seen it.
fn rank(record: &Record) -> impl Ord + use<> {
    let state = &record.state;
    let ending = state.ending().map(|ending| {
        (Reverse(ending.unix_milliseconds), record.attempts, !state.needs_coordinator())
    });
    (ending, state.told_answer().is_some())
}

/// A query that has run again has the same answer, and has deleted the parts that the entry names.
fn has_replaced_answer(saved: &QuerySnapshot, entry: &JobEntry) -> bool {
    let is_done = |record: &Record| matches!(record.state.result(), Some(Ok(_)));
    is_done(&saved.record)
        && is_done(&entry.record)
        && !saved.index.is_empty()
        && saved.record.attempts > entry.record.attempts
}

fn last_time(record: &Record) -> u64 {
    record.state.ending().map_or(record.submitted_unix_milliseconds, |it| it.unix_milliseconds)
}
