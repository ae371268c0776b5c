//! What etcd holds about queries and links, and every change to it. [`keys`] lists the keys.
//!
//! Each change is one transaction that compares revisions, so a late or repeated copy of it does
//! nothing. A coordinator's writes compare the revision at which it became the owner. A quick query costs
//! one write, another three, a long one some more for its mark, and any a few more each time it changes hands.

mod confirming;
mod copying;
mod debts;
mod expiry;
mod keys;
mod ownership;
mod pins;
mod restoring;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use contrail_api::{ApiError, ErrorCode};
use contrail_catalog::{Catalog, UploadId};
use contrail_engine::QueryId;
use contrail_etcd::{
    Compare, CompareOp, Era, Etcd, GetOptions, KeyValue, Lease, LeaseId, Txn, TxnOp, TxnResponse,
    reads,
};
use contrail_peers::Peer;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use serde::{Deserialize, Serialize};

use self::confirming::JobLedger;
pub(crate) use self::copying::JobCopier;
pub(super) use self::debts::Debt;
use self::expiry::KnownEnds;
use self::keys::{
    ANSWERS, LARGE, LEFTOVERS, MARKS, OWNERS, QUERIES, RUNNING, answer_sizes_prefix, ended_prefix,
    id_in, id_under, key, large_prefix, past_links_prefix, read_key, running_prefix,
};
pub(super) use self::keys::{idempotency_key, link_key, trace_name};
pub(super) use self::ownership::Ownership;
pub(crate) use self::restoring::{DivisionEntry, JobEntry, lost_jobs, restore_jobs};
use super::failures::{Advance, FailureHistory};
use super::record::{Job, Record, Share};
use super::state::State;
use crate::access::QUERY_CLAIMS_MAX;
use crate::group_commit::Change;
use crate::ledger::Ledger;
use crate::metrics::FailureCounts;
use crate::stored::{decode, encode, unavailable};

/// A query of more bytes than this, as JSON, counts against `large_queries_per_user`.
pub(super) const SMALL_QUERY_BYTES: usize = 16 << 10;
/// A page of the list ends after this many records, or once they have this many bytes.
const PAGE_RECORDS: usize = 200;
const PAGE_BYTES: usize = 1 << 20;
/// etcd limits a range by its number of entries only, and a record may have over 256 KiB.
pub(super) const RECORDS_PER_READ: usize = 25;
/// What a link that failed as `over_budget` leaves among the past links.
const DID_NOT_FIT: &str = "over_budget";
/// So many of a quick query's claims are checked as it is saved. To name one that has gone does no harm.
const CHECKED_CLAIMS_MAX: usize = 32;
/// What making a page may need: each record is read, parsed and written again.
pub(crate) const PAGE_MEMORY_BYTES: u64 = 24 << 20;

#[derive(Clone)]
pub(super) struct QueryStore {
    etcd: Etcd,
    failed: FailureCounts,
    ledger: Option<JobLedger>,
    known_ends: KnownEnds,
}

/// A query's entries at one moment.
#[derive(Clone)]
pub(super) struct QuerySnapshot {
    pub(super) id: QueryId,
    pub(super) record: Record,
    record_revision: i64,
    pub(super) owner: Option<Owner>,
    /// Empty unless it is done.
    pub(super) index: Vec<u8>,
    /// Some coordinator has worked on it for seconds, which a successor may have to repeat.
    pub(super) has_mark: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub(super) peer: Peer,
    #[serde(skip)]
    revision: i64,
}

pub(super) struct StoredAnswer {
    pub(super) index: Vec<u8>,
    /// Of its parts in the store.
    pub(super) packed_bytes: u64,
}

/// What decides whether a new query may be saved.
pub(super) struct Preconditions {
    /// The query that has the idempotency key already.
    pub(super) earlier: Option<QueryId>,
    /// When the key was written, if it names a link that has ended. Otherwise 0, as for no key.
    void_key_revision: i64,
    pub(super) claims: Claims,
    /// Of the user's running queries.
    pub(super) shares: Vec<Share>,
    /// `None` unless the new query is large.
    pub(super) large_queries: Option<LargeQueries>,
    revision: i64,
}

/// Up to [`QUERY_CLAIMS_MAX`] of those that hold a recording. Without any, it does not exist.
#[derive(Clone)]
pub(super) struct Claims {
    pub(super) folders: Vec<UploadId>,
    /// When they were read.
    revision: i64,
}

/// How many large queries etcd holds.
pub(super) struct LargeQueries {
    pub(super) of_user: u64,
    pub(super) of_everyone: u64,
}

impl QueryStore {
    pub(super) fn new(etcd: Etcd, failed: FailureCounts) -> QueryStore {
        QueryStore { etcd, failed, ledger: None, known_ends: KnownEnds::default() }
    }

    pub(super) fn with_ledger(self, ledger: Arc<Ledger>, catalog: Catalog) -> QueryStore {
        QueryStore { ledger: Some(JobLedger::new(ledger, catalog)), ..self }
    }

    pub(super) async fn read(&self, id: QueryId) -> Result<QuerySnapshot, ApiError> {
        let gets =
            [QUERIES, OWNERS, ANSWERS, MARKS].map(|prefix| TxnOp::get(key(prefix, id), None));
        let [entry, owner, index, mark] = found(&self.txn(Txn::new().and_then(gets)).await?);
        let entry = entry.first().ok_or_else(|| unknown_query(id))?;
        let mut record: Record = decode(entry)?;
        if let Some(mark) = mark.first() {
            record.failures.furthest = record.failures.furthest.max(decode(mark)?);
        }
        Ok(QuerySnapshot {
            id,
            record,
            record_revision: entry.mod_revision(),
            owner: owner.first().map(read_owner).transpose()?,
            index: index.first().map(|index| index.value().to_vec()).unwrap_or_default(),
            has_mark: !mark.is_empty(),
        })
    }

    /// The records alone, of at most [`RECORDS_PER_READ`] jobs. Any that is gone or damaged is left out.
    pub(super) async fn read_records(
        &self,
        ids: &[QueryId],
    ) -> Result<Vec<QuerySnapshot>, ApiError> {
        let gets = Vec::from_iter(ids.iter().map(|id| TxnOp::get(key(QUERIES, id), None)));
        let entries = reads(&self.txn(Txn::new().and_then(gets)).await?);
        let snapshot = |(&id, entry): (&QueryId, Vec<KeyValue>)| {
            let entry = entry.first()?;
            let record = decode(entry).inspect_err(
                |error| tracing::warn!(query = %id, %error, "its record is unreadable"),
            );
            Some(QuerySnapshot::unowned(id, record.ok()?, entry.mod_revision(), Vec::new()))
        };
        Ok(ids.iter().zip(entries).filter_map(snapshot).collect())
    }

    pub(super) async fn owner(&self, id: QueryId) -> Result<Option<Owner>, ApiError> {
        let entry = self.etcd.get(&key(OWNERS, id)).await.map_err(unavailable)?;
        entry.as_ref().map(read_owner).transpose()
    }

    pub(super) async fn holder_of(
        &self,
        idempotency_key: &str,
    ) -> Result<Option<QueryId>, ApiError> {
        let entry = self.etcd.get(idempotency_key).await.map_err(unavailable)?;
        entry.as_ref().map(id_under).transpose()
    }

    pub(super) async fn running_link(
        &self,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryId>, ApiError> {
        let entry = self.etcd.get(&link_key(recording, policy)).await.map_err(unavailable)?;
        self.link_if_running(entry.as_ref()).await
    }

    /// The link that `entry` names, unless it has ended or expired. A node of a release that knows no
    /// saved links ends a link as a query, and so leaves its key behind.
    async fn link_if_running(&self, entry: Option<&KeyValue>) -> Result<Option<QueryId>, ApiError> {
        let Some(id) = entry.map(id_under).transpose()? else { return Ok(None) };
        let record = self.etcd.get(&key(QUERIES, id)).await.map_err(unavailable)?;
        let record: Option<Record> = record.as_ref().map(decode).transpose()?;
        Ok(record.is_some_and(|record| !record.state.has_ended()).then_some(id))
    }

    /// How many links of the same recording and policy have ended, and not expired.
    pub(super) async fn ended_links_like(&self, link: &Record) -> Result<u64, ApiError> {
        self.count(&past_links_prefix(link)).await
    }

    /// Whether the last of those failed for lack of memory or disk.
    pub(super) async fn last_link_did_not_fit(&self, link: &Record) -> Result<bool, ApiError> {
        let ended = self.etcd.list(&past_links_prefix(link)).await.map_err(unavailable)?;
        let last = ended.iter().max_by_key(|entry| entry.mod_revision());
        Ok(last.is_some_and(|entry| entry.value() == DID_NOT_FIT.as_bytes()))
    }

    /// Makes a running link look at its graph once more before it ends as done.
    pub(super) async fn join_link(&self, id: QueryId, link: &Record) -> Result<(), ApiError> {
        let key = link.idempotency_key.as_str();
        let put = TxnOp::put(key, encode(&id.to_string()), None);
        self.txn(Txn::new().when([holds_key(id, link)]).and_then([put])).await.map(drop)
    }

    /// The revision at which the link was last joined, or else begun.
    pub(super) async fn last_join(&self, ownership: &Ownership) -> Result<i64, ApiError> {
        let entry = self.etcd.get(&ownership.record.idempotency_key).await.map_err(unavailable)?;
        Ok(entry.as_ref().map_or(0, KeyValue::mod_revision))
    }

    pub(super) async fn recording_exists(&self, recording: RecordingId) -> Result<bool, ApiError> {
        Ok(self.txn(Txn::new().when([contrail_catalog::exists(recording)])).await?.succeeded())
    }

    /// Some records, the newest first, and the ID after which there are more.
    pub(super) async fn page(
        &self,
        after: Option<QueryId>,
        only_running: bool,
    ) -> Result<(Vec<(QueryId, Record)>, Option<QueryId>), ApiError> {
        // etcd counts all of a range, whatever its limit. So the IDs come first, and by one read.
        let keys = GetOptions::new().with_keys_only();
        let (start, keys) = match only_running {
            true => (RUNNING.into(), keys.with_prefix()),
            false => (
                after.map_or(QUERIES.into(), |id| key(QUERIES, id) + "\0"),
                keys.with_range(key(QUERIES, "~")).with_limit(PAGE_RECORDS as i64 + 1),
            ),
        };
        let found = self.etcd.range(&start, keys).await.map_err(unavailable)?;
        let mut ids = Vec::from_iter(found.kvs().iter().flat_map(id_in));
        ids.retain(|id| after.is_none_or(|after| id.0 > after.0));
        ids.sort_unstable_by_key(|id| id.0);
        let (mut records, mut bytes, mut read) = (Vec::new(), 0, 0);
        for batch in ids[..ids.len().min(PAGE_RECORDS)].chunks(RECORDS_PER_READ) {
            let gets = Vec::from_iter(batch.iter().map(|&id| TxnOp::get(key(QUERIES, id), None)));
            let response = self.txn(Txn::new().and_then(gets)).await?;
            for (&id, found) in batch.iter().zip(response.gets()) {
                if bytes >= PAGE_BYTES {
                    return Ok((records, Some(ids[read - 1])));
                }
                read += 1;
                let Some(entry) = found.kvs().first() else { continue };
                bytes += entry.value().len();
                match decode(entry) {
                    Ok(record) => records.push((id, record)),
                    // One damaged query must not hide all others. Reading it by its ID gives the error.
                    Err(error) => tracing::error!(%error, "a query is left out of the list"),
                }
            }
        }
        Ok((records, (read < ids.len()).then(|| ids[read - 1])))
    }

    /// Fails for a job whose request began in an earlier era, since a rebuild may not have entered its key yet.
    pub(super) async fn preconditions(&self, record: &Record) -> Result<Preconditions, ApiError> {
        let gets = [
            TxnOp::get(record.idempotency_key.as_str(), None),
            TxnOp::get(running_prefix(&record.user), Some(GetOptions::new().with_prefix())),
            contrail_catalog::get_claims(record.recording(), QUERY_CLAIMS_MAX),
        ];
        let response = self.txn(Txn::new().and_then(gets)).await?;
        if record.first_era.is_some_and(|era| era != Era::of(response.revision())) {
            return Err(rebuilt());
        }
        let [key_entry, running, claims] = found(&response);
        let earlier = match record.job {
            Job::Link(_) => self.link_if_running(key_entry.first()).await?,
            Job::Query(_) => key_entry.first().map(id_under).transpose()?,
        };
        let void_key = key_entry.first().filter(|_| earlier.is_none());
        // Counted after the running queries were read, so `create` notices any that this misses.
        let mut large_queries = None;
        if is_large(record) {
            let of_user = self.count(&large_prefix(record)).await?;
            large_queries = Some(LargeQueries { of_user, of_everyone: self.count(LARGE).await? });
        }
        Ok(Preconditions {
            earlier,
            void_key_revision: void_key.map_or(0, KeyValue::mod_revision),
            claims: Claims {
                folders: claims.iter().filter_map(contrail_catalog::claim_of).collect(),
                revision: response.revision(),
            },
            shares: running.iter().map(decode).collect::<Result<_, _>>()?,
            large_queries,
            revision: response.revision(),
        })
    }

    /// Those of all that the user is running, and the revision at which they were read.
    pub(super) async fn shares_of(&self, user: &str) -> Result<(Vec<Share>, i64), ApiError> {
        let get = TxnOp::get(running_prefix(user), Some(GetOptions::new().with_prefix()));
        let response = self.txn(Txn::new().and_then([get])).await?;
        let [running] = found(&response);
        Ok((running.iter().map(decode).collect::<Result<_, _>>()?, response.revision()))
    }

    /// False if the user has started something else since the revision `seen`.
    pub(super) async fn begin_read(
        &self,
        user: &str,
        lease: &Lease,
        share: Share,
        seen: i64,
    ) -> Result<bool, ApiError> {
        let key = read_key(user, lease.id());
        let (put, look) =
            (TxnOp::put(&*key, encode(&share), lease.attach()), TxnOp::get(key, None));
        let txn =
            Txn::new().when([has_started_nothing(user, seen)]).and_then([put]).or_else([look]);
        let response = self.txn(txn).await?;
        // An earlier copy of this write may have got through.
        Ok(response.succeeded() || !found::<1>(&response)[0].is_empty())
    }

    pub(super) async fn end_read(&self, user: &str, lease: LeaseId) -> Result<(), ApiError> {
        self.txn(Txn::new().and_then([TxnOp::delete(read_key(user, lease), None)])).await.map(drop)
    }

    /// Saves a new query with `me` as its owner, and returns the revision of that; or `None` if
    /// its key is taken, its recording is gone, or a user who is held to a share has started another since `seen`.
    /// A flow that has lost a length meanwhile is `unavailable`, so that its retry chooses newer ones.
    pub(super) async fn create(
        &self,
        id: QueryId,
        record: &Record,
        (me, lease): (&Peer, &Lease),
        seen: &Preconditions,
    ) -> Result<Option<i64>, ApiError> {
        let idempotency_key = record.idempotency_key.as_str();
        let mut conditions = vec![
            Compare::mod_revision(idempotency_key, CompareOp::Equal, seen.void_key_revision),
            // A link's key is free again once it has ended, and a late copy must not revive it.
            Compare::create_revision(key(QUERIES, id), CompareOp::Equal, 0),
            contrail_catalog::exists(record.recording()),
        ];
        conditions.extend(record.first_era.map(Era::is_current));
        if !record.by_administrator {
            conditions.push(has_started_nothing(&record.user, seen.revision));
        }
        let mut changes = start(id, record);
        changes.push(TxnOp::put(idempotency_key, encode(&id.to_string()), None));
        if is_large(record) {
            changes.push(TxnOp::put(key(&large_prefix(record), id), "", None));
        }
        self.pin_scope(id, record, lease).await?;
        let revision = self.take(id, record, (me, lease), conditions, changes).await?;
        if revision.is_some() {
            self.add_to_ledger(id, record, None);
        }
        Ok(revision)
    }

    /// Makes `me` the owner, with `record` in place of the old one, if nothing has changed since
    /// `snapshot` was read. A query that had ended starts again, if its recording is still there or kept for it.
    pub(super) async fn take_over(
        &self,
        snapshot: &QuerySnapshot,
        record: &Record,
        (me, lease): (&Peer, &Lease),
    ) -> Result<Option<i64>, ApiError> {
        let mut conditions = snapshot.unchanged();
        let mut changes = Vec::new();
        if !snapshot.record.state.needs_coordinator() {
            if !record.state.is_owed() {
                conditions.push(contrail_catalog::exists(record.computed_on()));
            }
            changes = start(snapshot.id, record);
        }
        self.take(snapshot.id, record, (me, lease), conditions, changes).await
    }

    async fn take(
        &self,
        id: QueryId,
        record: &Record,
        (me, lease): (&Peer, &Lease),
        conditions: Vec<Compare>,
        mut changes: Vec<TxnOp>,
    ) -> Result<Option<i64>, ApiError> {
        let owner = encode(&Owner { peer: me.clone(), revision: 0 });
        changes.push(TxnOp::put(key(OWNERS, id), owner, lease.attach()));
        changes.push(TxnOp::put(key(QUERIES, id), encode(record), None));
        let look = [TxnOp::get(key(OWNERS, id), None)];
        let response =
            self.txn(Txn::new().when(conditions).and_then(changes).or_else(look)).await?;
        if response.succeeded() {
            return Ok(Some(response.revision()));
        }
        // Each lease serves one ownership, so finding ours means that an earlier copy got through.
        let [owner] = found(&response);
        let ours = owner.first().filter(|owner| LeaseId(owner.lease()) == lease.id());
        Ok(ours.map(KeyValue::mod_revision))
    }

    /// The mark has a key of its own, so that moving it spoils nobody's snapshot of the record.
    pub(super) async fn save_mark(
        &self,
        ownership: &Ownership,
        mark: Advance,
    ) -> Result<bool, ApiError> {
        self.fenced(ownership, vec![TxnOp::put(key(MARKS, ownership.id), encode(&mark), None)])
            .await
    }

    pub(super) async fn save_answer_size(
        &self,
        ownership: &Ownership,
        bytes: u64,
    ) -> Result<(), ApiError> {
        let put = put_answer_size(ownership.id, &ownership.record, bytes);
        self.fenced(ownership, vec![put]).await.map(drop)
    }

    /// False if the query has expired.
    pub(super) async fn save_trace_size(
        &self,
        id: QueryId,
        user: &str,
        bytes: u64,
    ) -> Result<bool, ApiError> {
        let exists = Compare::create_revision(key(QUERIES, id), CompareOp::Greater, 0);
        let put = TxnOp::put(key(&answer_sizes_prefix(user), trace_name(id)), encode(&bytes), None);
        Ok(self.txn(Txn::new().when([exists]).and_then([put])).await?.succeeded())
    }

    /// By a query's ID, or its [`trace_name`].
    pub(super) async fn answer_sizes(&self, user: &str) -> Result<HashMap<String, u64>, ApiError> {
        let prefix = answer_sizes_prefix(user);
        let name = |entry: &KeyValue| String::from_utf8_lossy(&entry.key()[prefix.len()..]).into();
        let entries = self.etcd.list(&prefix).await.map_err(unavailable)?;
        entries.iter().map(|entry| Ok((name(entry), decode(entry)?))).collect()
    }

    /// Changes nothing else in the record, so a late copy cannot undo a committed digest.
    pub(super) async fn save_failures(
        &self,
        ownership: &Ownership,
        failures: FailureHistory,
    ) -> Result<bool, ApiError> {
        let snapshot = self.read(ownership.id).await?;
        let conditions = [snapshot.unchanged(), vec![fence(ownership)]].concat();
        let record = Record { failures, ..snapshot.record };
        let put = TxnOp::put(key(QUERIES, ownership.id), encode(&record), None);
        Ok(self.txn(Txn::new().when(conditions).and_then([put])).await?.succeeded())
    }

    /// Saves the record of a job that goes on. False if the ownership was over.
    pub(super) async fn amend(
        &self,
        ownership: &Ownership,
        record: &Record,
    ) -> Result<bool, ApiError> {
        let put = TxnOp::put(key(QUERIES, ownership.id), encode(record), None);
        let is_saved = self.fenced(ownership, vec![put]).await?;
        if is_saved && self.ticket_of(ownership.id, record).is_none() {
            self.add_to_ledger(ownership.id, record, None);
        }
        Ok(is_saved)
    }

    /// Leaves the query for another coordinator.
    pub(super) async fn release(
        &self,
        ownership: &Ownership,
        record: &Record,
    ) -> Result<(), ApiError> {
        self.fenced(ownership, disown(ownership.id, record)).await.map(drop)
    }

    /// Ends the query as `record` says. False if the ownership was over. Also false if it would end a link as done
    /// that was joined after the revision `joins_served`, since whoever joined may have found that its graph is gone.
    pub(super) async fn finish(
        &self,
        ownership: &Ownership,
        record: &Record,
        stored: Option<&StoredAnswer>,
        joins_served: i64,
    ) -> Result<bool, ApiError> {
        let mut conditions = vec![fence(ownership)];
        if let State::Linked(_) = record.state {
            let key = record.idempotency_key.as_str();
            conditions.push(Compare::mod_revision(key, CompareOp::Less, joins_served + 1));
        }
        let mut changes = end(ownership.id, record, self.ledger.is_some());
        changes.extend(stored.into_iter().flat_map(|it| put_answer(ownership.id, record, it)));
        self.save_ending(ownership.id, record, stored, conditions, changes).await
    }

    /// Saves `record` over its owner's head, if nothing has changed since `snapshot` was read. If it
    /// still needs a coordinator, it is left for another.
    pub(super) async fn overrule(
        &self,
        snapshot: &QuerySnapshot,
        record: &Record,
    ) -> Result<bool, ApiError> {
        let record = &Record { last_era: snapshot.era(), ..record.clone() };
        let changes = match record.state.needs_coordinator() {
            true => disown(snapshot.id, record),
            false => end(snapshot.id, record, self.ledger.is_some()),
        };
        self.save_ending(snapshot.id, record, None, snapshot.unchanged(), changes).await
    }

    /// Whether `changes`, which put `record`, have been made.
    async fn save_ending(
        &self,
        id: QueryId,
        record: &Record,
        stored: Option<&StoredAnswer>,
        conditions: Vec<Compare>,
        changes: Vec<TxnOp>,
    ) -> Result<bool, ApiError> {
        let look = [TxnOp::get(key(QUERIES, id), None)];
        let response =
            self.txn(Txn::new().when(conditions).and_then(changes).or_else(look)).await?;
        // A record has its attempt and the time of its end, so finding ours means that an earlier copy got through.
        let is_ours = |saved: &KeyValue| saved.value() == encode(record);
        let is_saved = response.succeeded() || reads(&response).iter().flatten().any(is_ours);
        if let State::Failed(error, _) = &record.state
            && is_saved
            && error.code != ErrorCode::Cancelled
        {
            self.failed.count(error.code);
        }
        if is_saved {
            self.add_to_ledger(id, record, stored);
        }
        Ok(is_saved)
    }

    /// The queries that need a coordinator and have none.
    pub(super) async fn orphans(&self) -> Result<Vec<QueryId>, ApiError> {
        let keys = || Some(GetOptions::new().with_prefix().with_keys_only());
        let gets = [RUNNING, OWNERS].map(|prefix| TxnOp::get(prefix, keys()));
        let [running, owners] = found(&self.txn(Txn::new().and_then(gets)).await?);
        let owned: HashSet<QueryId> = owners.iter().flat_map(id_in).collect();
        Ok(running.iter().flat_map(id_in).filter(|id| !owned.contains(id)).collect())
    }

    pub(super) async fn running(&self) -> Result<u32, ApiError> {
        Ok(self.count(RUNNING).await? as u32)
    }

    async fn count(&self, prefix: &str) -> Result<u64, ApiError> {
        let count = GetOptions::new().with_prefix().with_count_only();
        Ok(self.etcd.range(prefix, count).await.map_err(unavailable)?.count() as u64)
    }

    async fn fenced(&self, ownership: &Ownership, changes: Vec<TxnOp>) -> Result<bool, ApiError> {
        Ok(self.txn(Txn::new().when([fence(ownership)]).and_then(changes)).await?.succeeded())
    }

    async fn txn(&self, txn: Txn) -> Result<TxnResponse, ApiError> {
        self.etcd.txn(txn).await.map_err(unavailable)
    }
}

impl QuerySnapshot {
    pub(super) fn unowned(id: QueryId, record: Record, revision: i64, index: Vec<u8>) -> Self {
        QuerySnapshot { id, record, record_revision: revision, owner: None, index, has_mark: false }
    }

    fn era(&self) -> Era {
        Era::of(self.record_revision)
    }

    /// Every change of owner writes the record too, so its revision stands for both.
    fn unchanged(&self) -> Vec<Compare> {
        vec![Compare::mod_revision(key(QUERIES, self.id), CompareOp::Equal, self.record_revision)]
    }
}

pub(crate) fn unknown_query(id: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::UnknownQuery, format!("there is no query {id}, or it has expired"))
}

fn rebuilt() -> ApiError {
    unavailable("etcd was rebuilt during the request")
}

fn fence(ownership: &Ownership) -> Compare {
    Compare::mod_revision(key(OWNERS, ownership.id), CompareOp::Equal, ownership.revision())
}

/// Saves a new query that is done already. It has no effect if the query's key is taken, or if
/// `claims` are no longer those on its recording.
pub(super) fn create_done(
    id: QueryId,
    record: &Record,
    stored: Option<&StoredAnswer>,
    claims: &Claims,
) -> Change {
    let (idempotency_key, encoded) = (record.idempotency_key.as_str(), encode(record));
    let bytes = encoded.len() + stored.map_or(0, |stored| stored.index.len());
    let checked = &claims.folders[..claims.folders.len().min(CHECKED_CLAIMS_MAX)];
    let mut conditions = contrail_catalog::has_claims(record.recording(), checked, claims.revision);
    conditions.push(Compare::version(idempotency_key, CompareOp::Equal, 0));
    conditions.extend(record.first_era.map(Era::is_current));
    let mut changes = vec![
        TxnOp::put(key(QUERIES, id), encoded, None),
        TxnOp::put(idempotency_key, encode(&id.to_string()), None),
        TxnOp::put(key(ended_prefix(record), id), record.user.as_str(), None),
    ];
    changes.extend(stored.into_iter().flat_map(|stored| put_answer(id, record, stored)));
    let txn = Txn::new().when(conditions).and_then(changes);
    Change { txn, contested_key: idempotency_key.into(), bytes }
}

/// A link does not keep its recording from being deleted.
fn start(id: QueryId, record: &Record) -> Vec<TxnOp> {
    let mut changes = vec![
        TxnOp::put(key(&running_prefix(&record.user), id), encode(&record.share), None),
        TxnOp::delete(key(ended_prefix(record), id), None),
    ];
    if let Job::Query(_) = record.job {
        changes.extend(pins::pin(id, record));
    }
    changes
}

fn disown(id: QueryId, record: &Record) -> Vec<TxnOp> {
    vec![TxnOp::put(key(QUERIES, id), encode(record), None), TxnOp::delete(key(OWNERS, id), None)]
}

/// With `awaits_store`, the job has a [debt](debts) until the ledger has this end.
fn end(id: QueryId, record: &Record, awaits_store: bool) -> Vec<TxnOp> {
    let mut changes = disown(id, record);
    changes.extend([
        TxnOp::delete(key(MARKS, id), None),
        TxnOp::delete(key(&running_prefix(&record.user), id), None),
        TxnOp::put(key(ended_prefix(record), id), record.user.as_str(), None),
    ]);
    changes.extend(debts::at_end(id, record, awaits_store));
    match &record.job {
        Job::Link(_) => {
            changes.push(free_key(id, record));
            let did_not_fit = matches!(&record.state, State::Failed(error, _) if error.code == ErrorCode::OverBudget);
            let verdict = if did_not_fit { DID_NOT_FIT } else { "" };
            changes.push(TxnOp::put(key(&past_links_prefix(record), id), verdict, None));
        }
        Job::Query(_) => {
            changes.extend(pins::pin_if_without_counts(id, record));
            if record.state.needs_no_parts() {
                changes.push(TxnOp::put(key(LEFTOVERS, id), "", None));
                changes.push(TxnOp::delete(key(&answer_sizes_prefix(&record.user), id), None));
            }
        }
    }
    changes
}

/// Deletes the record's idempotency key, unless a later link has taken it.
fn free_key(id: QueryId, record: &Record) -> TxnOp {
    let delete = TxnOp::delete(record.idempotency_key.as_str(), None);
    TxnOp::txn(Txn::new().when([holds_key(id, record)]).and_then([delete]))
}

fn holds_key(id: QueryId, record: &Record) -> Compare {
    Compare::value(record.idempotency_key.as_str(), CompareOp::Equal, encode(&id.to_string()))
}

fn has_started_nothing(user: &str, since: i64) -> Compare {
    Compare::mod_revision(running_prefix(user), CompareOp::Less, since + 1).with_prefix()
}

fn put_answer(id: QueryId, record: &Record, stored: &StoredAnswer) -> Vec<TxnOp> {
    let mut puts = vec![TxnOp::put(key(ANSWERS, id), stored.index.as_slice(), None)];
    puts.extend(
        (stored.packed_bytes > 0).then(|| put_answer_size(id, record, stored.packed_bytes)),
    );
    puts
}

fn put_answer_size(id: QueryId, record: &Record, bytes: u64) -> TxnOp {
    TxnOp::put(key(&answer_sizes_prefix(&record.user), id), encode(&bytes), None)
}

/// Only what the user wrote counts.
pub(super) fn is_large(record: &Record) -> bool {
    let across_bytes = record.across().map_or(0, |across| encode(&across.asked).len());
    let question = record.job.question();
    question.is_some_and(|it| it.query.to_json().len() + across_bytes > SMALL_QUERY_BYTES)
}

fn read_owner(entry: &KeyValue) -> Result<Owner, ApiError> {
    Ok(Owner { revision: entry.mod_revision(), ..decode(entry)? })
}

fn found<const GETS: usize>(response: &TxnResponse) -> [Vec<KeyValue>; GETS] {
    reads(response).try_into().expect("etcd answers each get")
}
