//! What the [ledger](crate::ledger) keeps of a job, and how an etcd that has lost it gets it back.

use std::cmp::Reverse;

use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use contrail_etcd::checksum::is_sound_index;
use contrail_etcd::{Compare, CompareOp, Era, Etcd, Txn, TxnOp};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::keys::{DIVISIONS, QUERIES, ended_prefix, key, large_prefix};
use super::{
    QuerySnapshot, QueryStore, RECORDS_PER_READ, StoredAnswer, disown, end, is_large, put_answer,
    start,
};
use crate::group_commit::{Change, GroupCommit};
use crate::ledger::{Stage, Summary};
use crate::metrics::QueryMetrics;
use crate::queries::record::{Job, Record};
use crate::queries::sinks::Division;
use crate::queries::{CONFLICTS_MAX, contended};
use crate::stored::{decode, encode, unavailable};

/// So many reads of [`RECORDS_PER_READ`] records are under way at once.
const READS_AT_ONCE: usize = 4;
const JOBS_AT_ONCE: usize = 100;

pub(super) type Rank = (Era, [u64; 4]);

/// A job as one change left it.
#[derive(Serialize, Deserialize)]
pub(crate) struct JobEntry {
    id: QueryId,
    record: Record,
    /// Its answer's, in base 64.
    index: Option<String>,
    packed_bytes: u64,
    /// The era of its latest [presence](crate::ledger::Entry::Presence).
    #[serde(skip)]
    pub(crate) present_in: Option<Era>,
}

/// How a query's sinks were divided into ranges.
#[derive(Serialize, Deserialize)]
pub(crate) struct DivisionEntry {
    pub(super) id: QueryId,
    division: Division,
}

/// The entries that know more than etcd does. With `and_later`, also all that are to expire after one of those.
pub(crate) async fn lost_jobs(
    etcd: &Etcd,
    mut entries: Vec<JobEntry>,
    and_later: bool,
) -> Result<Vec<JobEntry>, ApiError> {
    entries.sort_by_key(JobEntry::place_in_order);
    let saved = QueryStore::for_restoring(etcd).records_of(&entries).await?;
    let mut has_found_loss = false;
    entries.retain(|entry| {
        let is_lost = entry.is_ahead_of(&saved);
        has_found_loss |= is_lost;
        is_lost || and_later && has_found_loss
    });
    Ok(entries)
}

/// Brings each job up to its furthest entry. Those that have ended will expire in the order of their ends.
/// Returns the keys of those that are [void](Summary::request), and were left out.
pub(crate) async fn restore_jobs(
    etcd: &Etcd,
    mut entries: Vec<JobEntry>,
) -> Result<Vec<String>, ApiError> {
    let (query_store, mut void) = (QueryStore::for_restoring(etcd), Vec::new());
    if !entries.is_empty() {
        tracing::info!(jobs = entries.len(), "entering jobs from the ledger");
    }
    entries.sort_by_cached_key(|entry| (entry.id, Reverse(entry.summary().version)));
    entries.dedup_by_key(|entry| entry.id);
    entries.sort_by_key(JobEntry::place_in_order);
    let commits = GroupCommit::start(etcd.clone());
    for some in entries.chunks(JOBS_AT_ONCE) {
        let (saved, mut queries) = (query_store.records_of(some).await?, Vec::new());
        for entry in some.iter().filter(|entry| entry.is_ahead_of(&saved)) {
            match entry.record.job {
                Job::Query(_) => queries.push(query_store.restore_query(entry, &commits)),
                // In turn, since one that ends frees its key for the next.
                Job::Link(_) => void.extend(query_store.restore(entry).await?),
            }
        }
        void.extend(try_join_all(queries).await?.into_iter().flatten());
        if !saved.is_empty() {
            let renewals = Vec::from_iter(saved.iter().map(expire_last));
            query_store.txn(Txn::new().and_then(renewals)).await?;
        }
    }
    Ok(void)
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

impl JobEntry {
    pub(super) fn new(id: QueryId, record: &Record, index: &[u8], packed_bytes: u64) -> JobEntry {
        let index = (!index.is_empty()).then(|| BASE64_STANDARD.encode(index));
        JobEntry { id, record: record.clone(), index, packed_bytes, present_in: None }
    }

    /// For what has been read from etcd. A damaged index is left out, or it would replace the ledger's sound one.
    pub(super) fn copied(
        id: QueryId,
        record: &Record,
        index: &[u8],
        packed_bytes: u64,
    ) -> JobEntry {
        JobEntry::new(id, record, if is_sound_index(index) { index } else { &[] }, packed_bytes)
    }

    pub(crate) fn key(&self) -> String {
        key(QUERIES, self.id)
    }

    pub(crate) fn summary(&self) -> Summary {
        let (record, (stage, unix_milliseconds)) = (&self.record, self.place_in_order());
        let (era, progress) = rank(record);
        let completeness = [self.index.is_some().into(), self.packed_bytes];
        Summary {
            subject: self.key(),
            stage,
            version: [&[era.revision(0) as u64], &progress[..], &completeness].concat(),
            request: self.request(),
            unix_milliseconds,
            expires_unix_seconds: None,
            payer: (!record.by_administrator).then(|| record.user.clone()),
        }
    }

    /// A query's idempotency key, and the latest era that is known to have had the query. Links have none,
    /// since many links of one graph have the same key, one after another.
    pub(crate) fn request(&self) -> Option<(String, Era)> {
        let era = self.record.job.question().and(self.record.first_era)?;
        Some((self.record.idempotency_key.clone(), self.present_in.unwrap_or(era)))
    }

    fn place_in_order(&self) -> (Stage, u64) {
        let submitted = self.record.submitted_unix_milliseconds;
        match (self.record.state.ending(), &self.record.job) {
            (Some(ending), _) => (Stage::Settled, ending.unix_milliseconds),
            (None, Job::Query(_)) => (Stage::Running, submitted),
            // Of two links of one graph the later goes on, since the earlier had ended, though the store lacks that.
            (None, Job::Link(_)) => (Stage::Running, u64::MAX - submitted),
        }
    }

    /// `saved` is in the order of its IDs.
    fn is_ahead_of(&self, saved: &[QuerySnapshot]) -> bool {
        let place = saved.binary_search_by_key(&self.id, |snapshot| snapshot.id).ok();
        place.is_none_or(|place| rank(&self.record) > rank(&saved[place].record))
    }
}

impl DivisionEntry {
    pub(super) fn new(id: QueryId, division: Division) -> DivisionEntry {
        DivisionEntry { id, division }
    }

    pub(crate) fn summary(&self) -> Summary {
        Summary { subject: self.key(), stage: Stage::Amendment, ..Summary::default() }
    }

    fn key(&self) -> String {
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
        if let Some(division) = division {
            self.confirm_division(DivisionEntry { id, division }).await?;
        }
        Ok(division)
    }

    fn for_restoring(etcd: &Etcd) -> QueryStore {
        QueryStore::new(etcd.clone(), QueryMetrics::default().failed)
    }

    /// What etcd has of these jobs, in the order of their IDs.
    async fn records_of(&self, entries: &[JobEntry]) -> Result<Vec<QuerySnapshot>, ApiError> {
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
        let reads = Vec::from_iter(ids.chunks(RECORDS_PER_READ).map(|ids| self.read_records(ids)));
        let mut saved = stream::iter(reads).buffered(READS_AT_ONCE).try_concat().await?;
        saved.sort_by_key(|snapshot| snapshot.id);
        Ok(saved)
    }

    /// Like [`QueryStore::restore`]. The usual query, which is small and of which etcd has nothing, shares a commit.
    async fn restore_query(
        &self,
        entry: &JobEntry,
        commits: &GroupCommit,
    ) -> Result<Option<String>, ApiError> {
        if entry.record.across().is_none() {
            let contested_key = entry.record.idempotency_key.clone();
            let are_absent = [entry.key(), contested_key.clone()]
                .map(|key| Compare::version(key, CompareOp::Equal, 0));
            let txn = Txn::new().when(are_absent).and_then(self.changes_for(entry).await?);
            let change = Change { txn, contested_key, bytes: encode(entry).len() };
            if commits.commit(change).await?.is_some() {
                return Ok(None);
            }
        }
        self.restore(entry).await
    }

    /// Returns the job's key if it is void.
    async fn restore(&self, entry: &JobEntry) -> Result<Option<String>, ApiError> {
        for conflicts in 0..CONFLICTS_MAX {
            let revision = match self.read(entry.id).await {
                Ok(saved) if rank(&saved.record) >= rank(&entry.record) => return Ok(None),
                Ok(saved) if has_replaced_answer(&saved, entry) => return Ok(None),
                Ok(saved) => saved.record_revision,
                Err(error) if error.code == ErrorCode::UnknownQuery => 0,
                // Nothing says whether a damaged record was ahead of the entry.
                Err(error) if error.code == ErrorCode::Internal => return Ok(None),
                Err(error) => return Err(error),
            };
            let mut conditions =
                vec![Compare::mod_revision(entry.key(), CompareOp::Equal, revision)];
            if let Some((key, era)) = entry.request().filter(|_| revision == 0) {
                // The key is nearly always free, so its holder is read only after a conflict.
                if conflicts == 0 {
                    conditions.push(Compare::version(key, CompareOp::Equal, 0));
                } else if self.first_era_of_holder(&key).await? > Some(era) {
                    return Ok(Some(entry.key()));
                }
            }
            let restore = Txn::new().when(conditions).and_then(self.changes_for(entry).await?);
            if self.txn(restore).await?.succeeded() {
                tracing::debug!(query = %entry.id, "entered again what etcd had lost of a job");
                return Ok(None);
            }
        }
        Err(contended())
    }

    async fn first_era_of_holder(&self, idempotency_key: &str) -> Result<Option<Era>, ApiError> {
        let Some(holder) = self.holder_of(idempotency_key).await? else { return Ok(None) };
        Ok(self.read_records(&[holder]).await?.pop().and_then(|saved| saved.record.first_era))
    }

    async fn changes_for(&self, entry: &JobEntry) -> Result<Vec<TxnOp>, ApiError> {
        let (id, record) = (entry.id, &entry.record);
        let mut changes = match record.state.needs_coordinator() {
            true => [start(id, record), disown(id, record)].concat(),
            false => end(id, record, false),
        };
        if let Job::Link(link) = record.job {
            let Some(cancelled) = record.cancelled_by("a later link", None) else {
                return Ok(changes);
            };
            if self.running_link(link.recording, link.policy).await?.is_some() {
                return Ok(end(id, &cancelled, false));
            }
        }
        let idempotency_key = record.idempotency_key.as_str();
        let is_free = Compare::version(idempotency_key, CompareOp::Equal, 0);
        let take_key = TxnOp::put(idempotency_key, encode(&id.to_string()), None);
        changes.push(TxnOp::txn(Txn::new().when([is_free]).and_then([take_key])));
        if is_large(record) {
            changes.push(TxnOp::put(key(&large_prefix(record), id), "", None));
        }
        // An earlier release may have stored a damaged one, which would have etcd emptied again.
        if let Some(Ok(index)) = entry.index.as_ref().map(|index| BASE64_STANDARD.decode(index))
            && is_sound_index(&index)
        {
            let stored = StoredAnswer { index, packed_bytes: entry.packed_bytes };
            changes.extend(put_answer(id, record, &stored));
        }
        Ok(changes)
    }
}

/// How far a job has come. It never falls while etcd loses nothing.
///
/// A rebuild enters every end that users have seen. So if a later era has another end, nobody saw the earlier
/// era's. Two ends within one era come from a rollback that nobody noticed, and users may have seen the first.
pub(super) fn rank(record: &Record) -> Rank {
    let state = &record.state;
    let [earliness, attempts, is_at_rest] = state.ending().map_or([0; 3], |ending| {
        [!ending.unix_milliseconds, record.attempts.into(), (!state.needs_coordinator()).into()]
    });
    let is_told = state.told_answer().is_some();
    let era = if is_told || state.has_ended() { record.last_era } else { Era::default() };
    (era, [earliness, attempts, is_at_rest, is_told.into()])
}

/// A query that has run again has the same answer, and has deleted the parts that the entry names.
fn has_replaced_answer(saved: &QuerySnapshot, entry: &JobEntry) -> bool {
    let is_done = |record: &Record| matches!(record.state.result(), Some(Ok(_)));
    is_done(&saved.record)
        && is_done(&entry.record)
        && !saved.index.is_empty()
        && saved.record.attempts > entry.record.attempts
}
