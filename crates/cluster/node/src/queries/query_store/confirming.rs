//! Making sure that the [ledger](crate::ledger) has a job before anybody is told of it.
//!
//! etcd does not say whether a change has reached the store, and the node that made it may have died just
//! then. So a node that is to show a job, and has not stored it itself, stores it once more.

use std::sync::Arc;

use contrail_api::{ApiError, ErrorCode};
use contrail_catalog::Catalog;
use contrail_engine::QueryId;
use contrail_etcd::Era;
use futures::{StreamExt, stream};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

use super::keys::{QUERIES, key};
use super::restoring::{Rank, rank};
use super::{DivisionEntry, JobEntry, QuerySnapshot, QueryStore, StoredAnswer, rebuilt};
use crate::ledger::{Entry, Ledger, Ticket};
use crate::queries::record::Record;
use crate::stored::unavailable;

/// More than the jobs that a cluster keeps by default.
const TICKETS_MAX: u64 = 50_000;
const READS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub(super) struct JobLedger {
    ledger: Arc<Ledger>,
    catalog: Catalog,
    /// Of what this node has added.
    tickets: Cache<(QueryId, Fact), Ticket>,
}

#[derive(PartialEq, Eq, Hash)]
enum Fact {
    Rank(Rank),
    Division,
}

impl JobLedger {
    pub(super) fn new(ledger: Arc<Ledger>, catalog: Catalog) -> JobLedger {
        let tickets =
            Cache::builder().max_capacity(TICKETS_MAX).eviction_policy(EvictionPolicy::lru());
        JobLedger { ledger, catalog, tickets: tickets.build() }
    }

    /// Call it after a put. A rebuild that began before the put may have missed it, and then the job goes on without it.
    async fn check_era(&self, era: Era) -> Result<(), ApiError> {
        self.catalog.check_etcd().await.map_err(unavailable)?;
        if self.catalog.believed_era() == era { Ok(()) } else { Err(rebuilt()) }
    }

    /// The ticket of an entry that says as much, or else that of a new one.
    fn add_once(
        &self,
        id: QueryId,
        fact: Fact,
        entry: impl FnOnce() -> Entry,
    ) -> Result<Ticket, ApiError> {
        let add = || self.ledger.check_store().map(|()| self.ledger.add(&entry()));
        self.tickets.try_get_with((id, fact), add).map_err(Arc::unwrap_or_clone)
    }

    fn add_snapshot(
        &self,
        QuerySnapshot { id, record, index, .. }: &QuerySnapshot,
    ) -> Result<Ticket, ApiError> {
        let entry = || Entry::Job(JobEntry::copied(*id, record, index, 0).into());
        self.add_once(*id, Fact::Rank(rank(record)), entry)
    }
}

impl QueryStore {
    /// Call it once etcd has `record`. It does not wait for the store.
    pub(in crate::queries) fn add_to_ledger(
        &self,
        id: QueryId,
        record: &Record,
        stored: Option<&StoredAnswer>,
    ) {
        let Some(JobLedger { ledger, tickets, .. }) = &self.ledger else { return };
        let (index, packed_bytes) = stored.map_or((&[][..], 0), |it| (&it.index, it.packed_bytes));
        let entry = Entry::Job(JobEntry::new(id, record, index, packed_bytes).into());
        tickets.insert((id, Fact::Rank(rank(record))), ledger.add_and_charge(&entry));
    }

    /// Returns once the store has the job as `saved` shows it.
    pub(in crate::queries) async fn confirm_in_ledger(
        &self,
        saved: &QuerySnapshot,
    ) -> Result<(), ApiError> {
        let Some(jobs) = &self.ledger else { return Ok(()) };
        jobs.ledger.until_stored(jobs.add_snapshot(saved)?).await?;
        jobs.check_era(saved.era()).await
    }

    /// The same for a record that the job's coordinator has just saved.
    pub(in crate::queries) async fn confirm_own(
        &self,
        id: QueryId,
        record: &Record,
    ) -> Result<(), ApiError> {
        let Some(jobs) = &self.ledger else { return Ok(()) };
        self.confirm_records([(id, record)]).await?;
        jobs.check_era(record.last_era).await
    }

    /// For records that come without their answers. The caller checks that etcd has not been rebuilt meanwhile.
    pub(in crate::queries) async fn confirm_records<'a>(
        &self,
        records: impl IntoIterator<Item = (QueryId, &'a Record)>,
    ) -> Result<(), ApiError> {
        let Some(jobs) = &self.ledger else { return Ok(()) };
        let (mut newest, mut unknown) = (Ticket::default(), Vec::new());
        for (id, record) in records {
            match self.ticket_of(id, record) {
                Some(ticket) => newest = newest.max(ticket),
                None => unknown.push(self.read(id)),
            }
        }
        let mut snapshots = stream::iter(unknown).buffered(READS_AT_ONCE);
        while let Some(snapshot) = snapshots.next().await {
            match snapshot {
                Ok(snapshot) => newest = newest.max(jobs.add_snapshot(&snapshot)?),
                // It has expired since, or is damaged. Neither must hide the others.
                Err(error)
                    if matches!(error.code, ErrorCode::UnknownQuery | ErrorCode::Internal) => {}
                Err(error) => return Err(error),
            }
        }
        jobs.ledger.until_stored(newest).await
    }

    pub(super) async fn confirm_division(&self, entry: DivisionEntry) -> Result<(), ApiError> {
        let Some(jobs) = &self.ledger else { return Ok(()) };
        let ticket = jobs.add_once(entry.id, Fact::Division, || Entry::Division(entry))?;
        jobs.ledger.until_stored(ticket).await
    }

    /// Takes jobs that have expired out of the ledger. Until then they would come back to etcd.
    pub(in crate::queries) async fn expire_in_ledger(
        &self,
        expired: &[QuerySnapshot],
    ) -> Result<(), ApiError> {
        let Some(jobs) = &self.ledger else { return Ok(()) };
        jobs.ledger.expire(expired.iter().map(|snapshot| key(QUERIES, snapshot.id)).collect()).await
    }

    pub(super) fn ticket_of(&self, id: QueryId, record: &Record) -> Option<Ticket> {
        self.ledger.as_ref()?.tickets.get(&(id, Fact::Rank(rank(record))))
    }
}
