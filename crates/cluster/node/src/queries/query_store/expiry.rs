//! Finding and forgetting what nobody needs any more: old queries, and the notes of parts to delete.
//!
//! Two things tell which of two jobs ended first, and either can be wrong. etcd's revisions misplace a job that has
//! come back from the store or been repaired, and the times in the records misplace one whose node had a wrong clock.
//! So a job makes way for later ones only if both agree that they are later.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex};

use contrail_api::ApiError;
use contrail_catalog::Catalog;
use contrail_engine::QueryId;
use contrail_etcd::{GetOptions, KeyValue, SortOrder, SortTarget, Txn, TxnOp};
use futures::future::try_join_all;

use super::keys::{
    ANSWERS, DIVISIONS, ENDED, ENDED_LINKS, LEFTOVERS, MARKS, QUERIES, RUNNING, STRAYS,
    answer_sizes_prefix, ended_prefix, id_in, key, large_prefix, past_links_prefix, trace_name,
};
use super::{QuerySnapshot, QueryStore, RECORDS_PER_READ, free_key};
use crate::queries::calendar::Ending;
use crate::stored::unavailable;

const KEYS_PER_PAGE: i64 = 10_000;
const READS_AT_ONCE: usize = 8;
const LEFTOVERS_READ_MAX: i64 = 10_000;
/// Within etcd's limit on the operations of a transaction.
const STRAYS_PER_WRITE: usize = 120;

/// The times at which the jobs under each prefix ended, so that a round of expiry reads only the new records.
#[derive(Clone, Default)]
pub(super) struct KnownEnds(Arc<Mutex<HashMap<&'static str, Ends>>>);

/// Unix milliseconds, by a job's ID and the revision of its key among the ended.
type Ends = HashMap<(QueryId, i64), u64>;

impl QueryStore {
    /// The queries that ended before the revision `horizon`, and as many more as leave `kept`.
    /// Those are the oldest of whoever has the most, so one user's flood expires nobody else's.
    /// But none of the newest `kept` goes, so up to twice as many may be left.
    pub(in crate::queries) async fn expired(
        &self,
        horizon: i64,
        kept: u64,
    ) -> Result<Vec<QueryId>, ApiError> {
        let queries = self.expired_under(ENDED, horizon, kept).await?;
        Ok([queries, self.expired_under(ENDED_LINKS, horizon, kept).await?].concat())
    }

    async fn expired_under(
        &self,
        prefix: &'static str,
        horizon: i64,
        kept: u64,
    ) -> Result<Vec<QueryId>, ApiError> {
        let mut entries =
            self.etcd.list_in_pages(prefix, KEYS_PER_PAGE).await.map_err(unavailable)?;
        entries.sort_by_key(KeyValue::mod_revision);
        let surplus = (entries.len() as u64).saturating_sub(kept) as usize;
        let old = entries.partition_point(|entry| entry.mod_revision() < horizon);
        if surplus <= old {
            return entries[..old].iter().map(id_in).collect();
        }
        let ends = self.ends_of(prefix, &entries).await?;
        // A job whose record is damaged displaces no other.
        let end = |entry: &KeyValue| ends.get(&(id_in(entry).ok()?, entry.mod_revision()));
        entries.sort_by_cached_key(|entry| (entry.mod_revision(), end(entry)));
        let mut by_time = Vec::from_iter(0..entries.len());
        by_time.sort_by_cached_key(|&index| end(&entries[index]));
        // A job's place is the later of those that the two orders give it.
        let place = |(rank, index): (usize, usize)| (rank.max(index), index);
        let mut places = Vec::from_iter(by_time.into_iter().enumerate().map(place));
        places.sort_unstable();
        let (mut expired, mut by_user) =
            (Vec::from_iter(0..old), BTreeMap::<_, VecDeque<_>>::new());
        for (place, index) in places.into_iter().filter(|&(_, index)| index >= old) {
            by_user.entry(entries[index].value()).or_default().push_back((place, index));
        }
        // Two reapers must break a tie between users alike, or together they would expire too many.
        let excess = |places: &&mut VecDeque<(usize, usize)>| {
            (places.len(), Reverse(places.front().copied()))
        };
        for _ in old..surplus {
            let oldest = by_user.values_mut().max_by_key(excess).and_then(VecDeque::pop_front);
            expired.extend(oldest.filter(|&(place, _)| place < surplus).map(|(_, index)| index));
        }
        expired.into_iter().map(|index| id_in(&entries[index])).collect()
    }

    /// For all `entries` under `prefix`. A job whose record is gone or damaged is left out.
    async fn ends_of(&self, prefix: &'static str, entries: &[KeyValue]) -> Result<Ends, ApiError> {
        let known = self.known_ends.0.lock().unwrap().get(prefix).cloned().unwrap_or_default();
        let (mut ends, mut revisions) = (Ends::new(), HashMap::new());
        for job in entries.iter().flat_map(|it| Some((id_in(it).ok()?, it.mod_revision()))) {
            match known.get(&job) {
                Some(&time) => _ = ends.insert(job, time),
                None => revisions.extend([job]),
            }
        }
        let end = |QuerySnapshot { id, record, .. }: QuerySnapshot| {
            let time = record.state.ending().map_or(u64::MAX, |ending| ending.unix_milliseconds);
            ((id, revisions[&id]), time)
        };
        let ids = Vec::from_iter(revisions.keys().copied());
        for some in ids.chunks(RECORDS_PER_READ * READS_AT_ONCE) {
            let reads = some.chunks(RECORDS_PER_READ).map(|ids| self.read_records(ids));
            ends.extend(try_join_all(reads).await?.into_iter().flatten().map(end));
        }
        self.known_ends.0.lock().unwrap().insert(prefix, ends.clone());
        Ok(ends)
    }

    /// Of every job that is to expire.
    pub(in crate::queries) async fn endings(&self) -> Result<Vec<Ending>, ApiError> {
        let mut endings = Vec::new();
        for prefix in [ENDED, ENDED_LINKS] {
            let ended =
                self.etcd.list_in_pages(prefix, KEYS_PER_PAGE).await.map_err(unavailable)?;
            for ((_, revision), unix_milliseconds) in self.ends_of(prefix, &ended).await? {
                endings.push(Ending { revision, unix_milliseconds });
            }
        }
        Ok(endings)
    }

    /// Queries that have ended with no stored answer, and may still have parts in the store.
    pub(in crate::queries) async fn leftovers(&self) -> Result<Vec<QueryId>, ApiError> {
        let some = GetOptions::new().with_prefix().with_limit(LEFTOVERS_READ_MAX);
        let response = self.etcd.range(LEFTOVERS, some).await.map_err(unavailable)?;
        response.kvs().iter().map(id_in).collect()
    }

    pub(in crate::queries) async fn forget_leftovers(&self, id: QueryId) -> Result<(), ApiError> {
        self.txn(Txn::new().and_then([TxnOp::delete(key(LEFTOVERS, id), None)])).await.map(drop)
    }

    /// Notes those of `stored` that are no saved query, and were not noted before. A query that changes its
    /// state just then may be noted too, which does no harm.
    pub(in crate::queries) async fn note_strays(
        &self,
        stored: Vec<QueryId>,
    ) -> Result<(), ApiError> {
        // Not the records, since etcd loads every value even for a list of keys.
        let mut known = HashSet::<QueryId>::new();
        for prefix in [RUNNING, ENDED, ENDED_LINKS, STRAYS] {
            let entries = self.etcd.list_in_pages(prefix, KEYS_PER_PAGE).await;
            known.extend(entries.map_err(unavailable)?.iter().flat_map(id_in));
        }
        let puts = stored.into_iter().filter(|id| !known.contains(id));
        let puts = Vec::from_iter(puts.map(|id| TxnOp::put(key(STRAYS, id), "", None)));
        for batch in puts.chunks(STRAYS_PER_WRITE) {
            self.txn(Txn::new().and_then(batch)).await?;
        }
        Ok(())
    }

    /// Some that were noted before the revision `horizon`.
    pub(in crate::queries) async fn expired_strays(
        &self,
        horizon: i64,
    ) -> Result<Vec<QueryId>, ApiError> {
        let oldest = (GetOptions::new().with_prefix().with_limit(LEFTOVERS_READ_MAX))
            .with_sort(SortTarget::Mod, SortOrder::Ascend);
        let response = self.etcd.range(STRAYS, oldest).await.map_err(unavailable)?;
        response.kvs().iter().filter(|entry| entry.mod_revision() < horizon).map(id_in).collect()
    }

    pub(in crate::queries) async fn forget_stray(&self, id: QueryId) -> Result<(), ApiError> {
        self.txn(Txn::new().and_then([TxnOp::delete(key(STRAYS, id), None)])).await.map(drop)
    }

    /// Removes every trace of some queries that have ended, in one commit. Any that has changed since
    /// its snapshot stays. They may be as many as [`QueryStore::read_records`] takes.
    pub(in crate::queries) async fn forget(
        &self,
        snapshots: &[QuerySnapshot],
    ) -> Result<(), ApiError> {
        let forget = |snapshot: &QuerySnapshot| {
            let QuerySnapshot { id, record, .. } = snapshot;
            let (large, sizes) = (large_prefix(record), answer_sizes_prefix(&record.user));
            let (ended, past_links) = (ended_prefix(record), past_links_prefix(record));
            let prefixes =
                [QUERIES, ended, ANSWERS, &large, &sizes, &past_links, MARKS, LEFTOVERS, DIVISIONS];
            let mut deletes =
                Vec::from(prefixes.map(|prefix| TxnOp::delete(key(prefix, id), None)));
            deletes.push(TxnOp::delete(key(&sizes, trace_name(*id)), None));
            deletes.push(TxnOp::delete(Catalog::fresh_pin_key(record.recording(), id), None));
            deletes.push(free_key(*id, record));
            TxnOp::txn(Txn::new().when(snapshot.unchanged()).and_then(deletes))
        };
        self.txn(Txn::new().and_then(Vec::from_iter(snapshots.iter().map(forget)))).await.map(drop)
    }
}
