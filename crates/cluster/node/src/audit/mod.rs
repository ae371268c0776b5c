//! The audit log: who read and asked what.
//!
//! Before a response leaves, its entry is in the node's own log, and a copy is in the store, in a round of the
//! [ledger](crate::ledger). Equal requests within a few seconds share one copy. Then the node writes its entries,
//! with their statuses and counts, to the audit log's own folder, and the rounds go. If the node is lost before
//! that, another moves the copies there.
//!
//! Entries that wait for that folder are charged to their user's memory, and stored ones to the user's
//! [`budget`]. A user who has passed either is refused. So no flood, outage or lost machine lets a user read
//! without a trace, or fill the store.

mod budget;
mod layout;
mod run_search;

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{ApiError, AuditEntry, AuditFilter, AuditPage, AuditedAction};
use contrail_catalog::Catalog;
use contrail_etcd::Etcd;
use object_store::ObjectStore;
use serde::Serialize;

use self::budget::Budgets;
use self::run_search::RunSearches;
use crate::ledger::{Ledger, Ticket};
use crate::queries::unix_milliseconds;
use crate::quota::Permit;

const SETTLE_INTERVAL: Duration = Duration::from_secs(2);
/// The status of a copy, whose response may not exist yet. HTTP calls it "Processing".
const OUTCOME_UNKNOWN: u16 = 102;
const TEXT_BYTES_MAX: usize = 2 << 10;
/// What an entry takes besides its texts.
const FIXED_ENTRY_BYTES: u64 = 512;
/// An entry names only the oldest claims on its recording.
pub(crate) const CLAIMS_MAX: usize = 32;
const CLAIM_BYTES: u64 = 64;
/// Reserve this much before handling a request.
pub(crate) const ENTRY_BYTES_MAX: u64 =
    FIXED_ENTRY_BYTES + 2 * TEXT_BYTES_MAX as u64 + CLAIMS_MAX as u64 * CLAIM_BYTES;

pub(crate) struct AuditLog {
    node: String,
    store: Arc<dyn ObjectStore>,
    ledger: Arc<Ledger>,
    budgets: Budgets,
    run_searches: RunSearches,
    current: Mutex<Period>,
    /// The periods that have ended, and that the store has not acknowledged yet.
    unstored: tokio::sync::Mutex<VecDeque<Unstored>>,
}

/// The requests since the last time of storing.
#[derive(Default)]
struct Period {
    entries: HashMap<AuditedAction, Waiting>,
    copies: HashMap<Fingerprint, Ticket>,
}

struct Waiting {
    /// Its place in the period.
    number: usize,
    unix_milliseconds: u64,
    count: u32,
    memory: Option<Permit>,
}

struct Unstored {
    /// Tells its objects from others with the same content.
    id: u64,
    entries: Vec<AuditEntry>,
    _memory: Vec<Option<Permit>>,
}

/// Equal for entries that differ only in their time and their response.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Fingerprint(blake3::Hash);

impl AuditLog {
    pub(crate) fn new(node: String, store: Arc<dyn ObjectStore>, ledger: Arc<Ledger>) -> AuditLog {
        let (budgets, current, unstored) = Default::default();
        AuditLog {
            node,
            store,
            ledger,
            budgets,
            run_searches: RunSearches::new(),
            current,
            unstored,
        }
    }

    /// An error if the user's entries have passed their part of the store.
    pub(crate) fn check_budget(&self, user: &str) -> Result<(), ApiError> {
        self.budgets.check(user)
    }

    /// With no `memory`, a new entry goes only to the node's own log.
    pub(crate) fn record(&self, action: AuditedAction, memory: Option<Permit>) {
        let is_kept = memory.is_some();
        self.add(action, memory, is_kept);
    }

    /// For the read of an administrator, who is served though no memory is left. The store gets one
    /// entry for each route and recording, and so there are few.
    pub(crate) fn record_without_memory(&self, action: AuditedAction, route: &str) {
        self.add(by_route(action.clone(), route), None, true);
        if action.request != route || action.detail.is_some() {
            self.record(action, None);
        }
    }

    fn add(&self, mut action: AuditedAction, memory: Option<Permit>, is_kept: bool) {
        let bytes = shorten(&mut action);
        let mut period = self.current.lock().unwrap();
        let number = period.entries.len();
        if let Some(equal) = period.entries.get_mut(&action) {
            equal.count = equal.count.saturating_add(1);
            return;
        }
        if let Some(memory) = &memory {
            memory.try_resize(bytes).expect("the most that an entry takes was reserved");
        }
        if is_kept {
            let entry =
                Waiting { number, unix_milliseconds: unix_milliseconds(), count: 1, memory };
            let json = to_json(&self.entry(action.clone(), &entry));
            self.budgets.charge(&action.user, json.len() as u64);
            period.entries.insert(action.clone(), entry);
        }
        drop(period);
        let AuditedAction { user, token, request, status, recording, query, detail, .. } = action;
        tracing::info!(target: "audit", user, token, request, status, recording, query, detail, "request");
    }

    /// Puts a copy into the ledger's next round, so that [`AuditLog::secure`] may need no round of its own.
    pub(crate) fn announce(&self, action: AuditedAction) {
        _ = self.copy(action);
    }

    /// Begins that round, which then runs beside the request's work.
    pub(crate) fn store_announced(&self) {
        self.ledger.flush();
    }

    /// Returns once the store has an action that has been recorded. After an error, no data may be sent.
    pub(crate) async fn secure(&self, action: AuditedAction) -> Result<(), ApiError> {
        self.ledger.until_stored(self.copy(action)?).await
    }

    /// For a response that must not wait for the store.
    pub(crate) fn secure_soon(&self, action: AuditedAction) {
        self.announce(action);
        self.store_announced();
    }

    /// Never returns.
    pub(crate) async fn keep_settling(&self, etcd: &Etcd, catalog: &Catalog) {
        loop {
            tokio::time::sleep(SETTLE_INTERVAL).await;
            if let Err(error) = self.budgets.settle(etcd, catalog, &*self.store).await {
                tracing::debug!(%error, "cannot count the audit log's bytes now");
            }
        }
    }

    /// Ends the period. Once this has succeeded, nobody needs the copies that were stored before the call.
    pub(crate) async fn store_waiting(&self) -> Result<(), ApiError> {
        let mut unstored = self.unstored.lock().await;
        let Period { entries, .. } = std::mem::take(&mut *self.current.lock().unwrap());
        if !entries.is_empty() {
            let mut entries = Vec::from_iter(entries);
            entries.sort_by_key(|(_, waiting)| waiting.number);
            let finish = |(action, waiting)| (self.entry(action, &waiting), waiting.memory);
            let (entries, _memory) = entries.into_iter().map(finish).unzip();
            unstored.push_back(Unstored { id: rand::random(), entries, _memory });
        }
        while let Some(Unstored { id, entries, .. }) = unstored.front() {
            layout::store_entries(&*self.store, *id, entries).await?;
            unstored.pop_front();
        }
        Ok(())
    }

    /// For entries that a process which has ended has left. To repeat this with the same `id` adds nothing.
    pub(crate) async fn store_recovered(
        &self,
        id: u64,
        entries: &[AuditEntry],
    ) -> Result<(), ApiError> {
        layout::store_entries(&*self.store, id, entries).await
    }

    /// `if_unclaimed` is the outcome if the filter names a recording on which no claim can be found.
    pub(crate) async fn page(
        &self,
        filter: &AuditFilter,
        if_unclaimed: Result<(), ApiError>,
    ) -> Result<AuditPage, ApiError> {
        match &filter.recording {
            Some(id) => self.run_searches.page(&*self.store, id, filter, if_unclaimed).await,
            None => layout::read_page(&*self.store, filter).await,
        }
    }

    /// The ticket of the action's copy, or of an equal one in this period.
    fn copy(&self, mut action: AuditedAction) -> Result<Ticket, ApiError> {
        self.ledger.check_store()?;
        shorten(&mut action);
        action.status = OUTCOME_UNKNOWN;
        let unix_milliseconds = unix_milliseconds().into();
        let copy = AuditEntry { unix_milliseconds, node: self.node.clone(), action, count: 1 };
        let fingerprint = Fingerprint::of(&copy);
        let copies = &mut self.current.lock().unwrap().copies;
        Ok(*copies.entry(fingerprint).or_insert_with(|| self.ledger.add_audit_entry(&copy)))
    }

    fn entry(&self, action: AuditedAction, waiting: &Waiting) -> AuditEntry {
        let (unix_milliseconds, count) = (waiting.unix_milliseconds.into(), waiting.count);
        AuditEntry { unix_milliseconds, node: self.node.clone(), action, count }
    }
}

impl Fingerprint {
    /// The query's ID is left out, since a submission learns it only with its response.
    pub(crate) fn of(entry: &AuditEntry) -> Fingerprint {
        let AuditedAction { token, request, recording, detail, .. } = &entry.action;
        Fingerprint(blake3::hash(&to_json(&(&entry.node, token, request, recording, detail))))
    }
}

/// The same for all of a token's requests for one route and one recording.
pub(crate) fn by_route(action: AuditedAction, route: &str) -> AuditedAction {
    AuditedAction { request: route.into(), query: None, detail: None, ..action }
}

/// Cuts an action down to what an entry may hold, and returns the memory that the entry takes.
fn shorten(action: &mut AuditedAction) -> u64 {
    action.claims.truncate(CLAIMS_MAX);
    action.claims.shrink_to_fit();
    let mut bytes = FIXED_ENTRY_BYTES + action.claims.len() as u64 * CLAIM_BYTES;
    for text in [&mut action.request].into_iter().chain(&mut action.detail) {
        *text = text[..text.floor_char_boundary(TEXT_BYTES_MAX)].into();
        bytes += text.len() as u64;
    }
    bytes
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("entries are plain data")
}

#[cfg(test)]
mod tests;
