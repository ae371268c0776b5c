//! The audit log: who read and asked what.
//!
//! An entry goes to the node's own log and to its [`spool`] before the response leaves, and to the
//! store within seconds. Entries that wait for the store are charged to their user's memory, and
//! stored ones to the user's [`budget`]. A user who has passed either is refused. So neither a flood
//! nor an outage lets a user read without a trace, or fill the store.

mod budget;
mod layout;
mod spool;

use std::collections::{HashMap, VecDeque};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{ApiError, AuditEntry, AuditFilter, AuditPage, AuditedAction};
use contrail_catalog::Catalog;
use contrail_etcd::Etcd;
use object_store::ObjectStore;

use self::budget::Budgets;
use self::spool::{RoundId, Spool};
use crate::queries::unix_milliseconds;
use crate::quota::Permit;
use crate::stored::encode;

/// An entry may wait for two writes beside this, and must be in the store within five seconds.
const STORE_INTERVAL: Duration = Duration::from_secs(4);
const SETTLE_INTERVAL: Duration = Duration::from_secs(2);
const TEXT_BYTES_MAX: usize = 2 << 10;
/// What an entry takes besides its texts.
const FIXED_ENTRY_BYTES: u64 = 512;
/// An entry names only the oldest claims on its recording.
pub(crate) const CLAIMS_MAX: usize = 32;
const CLAIM_BYTES: u64 = 64;
/// Reserve this much before handling a request.
pub(crate) const ENTRY_BYTES_MAX: u64 =
    FIXED_ENTRY_BYTES + 2 * TEXT_BYTES_MAX as u64 + CLAIMS_MAX as u64 * CLAIM_BYTES;
/// A repeat takes a line in the spool, and the user's memory bounds that too.
const REPEAT_BYTES: u64 = 16;

pub(crate) struct AuditLog {
    node: String,
    store: Arc<dyn ObjectStore>,
    spool: Spool,
    budgets: Budgets,
    current: Mutex<Round>,
    unstored: tokio::sync::Mutex<Unstored>,
}

/// The entries since the last time of storing.
struct Round {
    id: RoundId,
    entries: HashMap<AuditedAction, Waiting>,
}

struct Waiting {
    /// Its place in the round.
    number: usize,
    unix_milliseconds: u64,
    count: u32,
    memory: Permit,
}

/// The rounds that the store has not acknowledged yet.
struct Unstored {
    own: VecDeque<(RoundId, Vec<AuditEntry>, Vec<Permit>)>,
    /// In the spool, from earlier processes.
    inherited: Vec<RoundId>,
}

impl AuditLog {
    pub(crate) fn new(node: String, store: Arc<dyn ObjectStore>, spool: PathBuf) -> AuditLog {
        let (spool, inherited) = Spool::open(spool);
        let (budgets, current) = (Budgets::default(), Round::new().into());
        let unstored = Unstored { own: VecDeque::new(), inherited }.into();
        AuditLog { node, store, spool, budgets, current, unstored }
    }

    /// An error if the user's entries have passed their part of the store.
    pub(crate) fn check_budget(&self, user: &str) -> Result<(), ApiError> {
        self.budgets.check(user)
    }

    /// With no `memory`, a new entry goes only to the node's own log.
    pub(crate) fn record(&self, mut action: AuditedAction, memory: Option<Permit>) {
        action.claims.truncate(CLAIMS_MAX);
        action.claims.shrink_to_fit();
        let mut bytes = FIXED_ENTRY_BYTES + action.claims.len() as u64 * CLAIM_BYTES;
        for text in [&mut action.request].into_iter().chain(&mut action.detail) {
            *text = text[..text.floor_char_boundary(TEXT_BYTES_MAX)].into();
            bytes += text.len() as u64;
        }
        let mut round = self.current.lock().unwrap();
        let (id, number) = (round.id, round.entries.len());
        if let Some(equal) = round.entries.get_mut(&action) {
            equal.count = equal.count.saturating_add(1);
            drop(memory);
            if equal.memory.try_resize(bytes + u64::from(equal.count) * REPEAT_BYTES).is_ok() {
                self.spool.append(id, equal.number, &[]);
            }
            return;
        }
        if let Some(memory) = memory {
            memory.try_resize(bytes).expect("the most that an entry takes was reserved");
            let entry =
                Waiting { number, unix_milliseconds: unix_milliseconds(), count: 1, memory };
            let json = encode(&self.entry(action.clone(), &entry));
            self.budgets.charge(&action.user, json.len() as u64);
            self.spool.append(id, number, &json);
            round.entries.insert(action.clone(), entry);
        }
        drop(round);
        let AuditedAction { user, token, request, status, recording, query, detail, .. } = action;
        tracing::info!(target: "audit", user, token, request, status, recording, query, detail, "request");
    }

    /// Returns once all that was recorded so far would outlive this process.
    pub(crate) async fn confirm(&self) {
        self.spool.confirm().await;
    }

    /// Never returns.
    pub(crate) async fn keep_storing(&self) {
        loop {
            if let Err(error) = self.store_waiting().await {
                tracing::warn!(%error, "cannot store the audit log yet");
            }
            tokio::time::sleep(STORE_INTERVAL).await;
        }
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

    pub(crate) async fn store_waiting(&self) -> Result<(), ApiError> {
        let mut unstored = self.unstored.lock().await;
        let Round { id, entries } =
            std::mem::replace(&mut *self.current.lock().unwrap(), Round::new());
        if !entries.is_empty() {
            let mut entries = Vec::from_iter(entries);
            entries.sort_by_key(|(_, waiting)| waiting.number);
            let finish = |(action, waiting)| (self.entry(action, &waiting), waiting.memory);
            let (entries, memory) = entries.into_iter().map(finish).unzip();
            unstored.own.push_back((id, entries, memory));
        }
        while let Some((oldest, entries, _)) = unstored.own.front() {
            let stored = layout::store_round(&*self.store, *oldest, entries).await;
            stored.inspect_err(|_| self.spool.sync(id))?;
            self.spool.remove(*oldest);
            unstored.own.pop_front();
        }
        while let Some(&round) = unstored.inherited.last() {
            self.store_inherited(round).await?;
            unstored.inherited.pop();
        }
        Ok(())
    }

    pub(crate) async fn page(&self, filter: &AuditFilter) -> Result<AuditPage, ApiError> {
        layout::read_page(&*self.store, filter).await
    }

    /// A file that cannot be read stays for the next start.
    async fn store_inherited(&self, round: RoundId) -> Result<(), ApiError> {
        match self.spool.read(round).await {
            Ok(entries) => {
                layout::store_round(&*self.store, round, &entries).await?;
                self.spool.remove(round);
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the audit log's entries on the disk"),
        }
        Ok(())
    }

    fn entry(&self, action: AuditedAction, waiting: &Waiting) -> AuditEntry {
        let (unix_milliseconds, count) = (waiting.unix_milliseconds.into(), waiting.count);
        AuditEntry { unix_milliseconds, node: self.node.clone(), action, count }
    }
}

impl Round {
    fn new() -> Round {
        Round { id: RoundId::random(), entries: HashMap::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use futures::StreamExt;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::quota::{FairPool, Quotas};

    fn pool() -> FairPool {
        Quotas::new(&crate::memory::MemoryPlan::of(0), &Default::default()).audit_entries
    }

    fn start(store: &Arc<InMemory>, spool: &Path) -> AuditLog {
        AuditLog::new("alpha".into(), store.clone(), spool.into())
    }

    fn record(log: &AuditLog, pool: &FairPool, user: &str, request: String) -> Option<()> {
        let memory = pool.try_take(user, ENTRY_BYTES_MAX).ok()?;
        log.record(
            AuditedAction { user: user.into(), request, ..Default::default() },
            Some(memory),
        );
        Some(())
    }

    async fn read_all(log: &AuditLog) -> Vec<AuditEntry> {
        log.store_waiting().await.unwrap();
        let (mut filter, mut entries) = (AuditFilter::default(), Vec::new());
        while let AuditPage { entries: more, next: Some(next) } = log.page(&filter).await.unwrap() {
            entries.extend(more);
            filter.after = Some(next);
        }
        entries
    }

    #[tokio::test]
    async fn a_flood_is_refused_until_it_is_stored_and_pages_miss_nothing() {
        let (spool, pool) = (tempfile::tempdir().unwrap(), pool());
        let log = start(&Arc::new(InMemory::new()), spool.path());
        let record = |user, request| record(&log, &pool, user, request);
        let flood = (0..).map_while(|index: u32| record("eve", index.to_string())).count();
        (0..3).for_each(|_| record("ann", "the same".into()).unwrap());
        log.store_waiting().await.unwrap();
        record("eve", "again".into()).unwrap();

        let entries = read_all(&log).await;
        assert_eq!(entries.len(), flood + 2);
        assert_eq!(entries.iter().find(|entry| entry.action.user == "ann").unwrap().count, 3);
    }

    #[tokio::test(start_paused = true)]
    async fn an_entry_that_just_misses_a_round_is_in_the_store_within_five_seconds() {
        let (spool, pool) = (tempfile::tempdir().unwrap(), pool());
        let wait_put_per_call = Duration::from_millis(400);
        let config = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let log = AuditLog::new("alpha".into(), store.clone(), spool.path().into());
        record(&log, &pool, "ann", "in time".into()).unwrap();
        let mut storing = std::pin::pin!(log.keep_storing());
        assert!(futures::poll!(&mut storing).is_pending());
        record(&log, &pool, "ann", "too late".into()).unwrap();
        _ = tokio::time::timeout(Duration::from_secs(5), storing).await;
        assert_eq!(store.list(None).count().await, 2);
    }

    #[tokio::test]
    async fn a_spool_that_was_stored_adds_nothing_and_a_damaged_one_loses_only_its_damaged_line() {
        let ([spool, copy], pool) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), pool());
        let store = Arc::new(InMemory::new());
        let log = start(&store, spool.path());
        for request in ["first", "second", "second", "third", "third"] {
            record(&log, &pool, "ann", request.into()).unwrap();
        }
        let (name, text) = loop {
            log.confirm().await;
            let Some(file) = std::fs::read_dir(&spool).unwrap().flatten().next() else { continue };
            let text = std::fs::read_to_string(file.path()).unwrap();
            if text.ends_with("2 ") {
                break (file.file_name(), text);
            }
        };
        let stored = read_all(&log).await;
        std::fs::write(copy.path().join(&name), &text).unwrap();
        assert_eq!(read_all(&start(&store, copy.path())).await, stored);

        let damaged = tempfile::tempdir().unwrap();
        std::fs::write(damaged.path().join(name), text.replace("\"second", "\"sec0nd")).unwrap();
        let kept = read_all(&start(&Arc::new(InMemory::new()), damaged.path())).await;
        assert_eq!(kept, [stored[0].clone(), stored[2].clone()]);
    }
}
