//! The audit log: who read and asked what.
//!
//! Before a response leaves, its entry goes to the node's own log and to its [`Spool`], and a copy
//! goes to the [`mirror`] in etcd. Within seconds the entry is in the store. Entries that
//! wait for the store are charged to their user's memory, and stored ones to the user's [`budget`].
//! A user who has passed either is refused. So no flood, outage or lost machine lets a user read
//! without a trace, or fill the store.

mod budget;
mod layout;
mod mirror;
mod run_search;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{ApiError, AuditEntry, AuditFilter, AuditPage, AuditedAction};
use contrail_catalog::Catalog;
use contrail_etcd::Etcd;
use contrail_peers::Roster;
use object_store::ObjectStore;
use serde::Serialize;

use self::budget::Budgets;
pub(crate) use self::mirror::Process;
use self::mirror::{Fingerprint, Mirror};
use self::run_search::RunSearches;
use crate::group_commit::{Applied, Change};
use crate::queries::unix_milliseconds;
use crate::quota::Permit;
use crate::spool::{RoundId, Spool, sound_lines};
use crate::stored::unavailable;

/// An entry may wait for a write beside this, and must be in the store within five seconds.
const STORE_INTERVAL: Duration = Duration::from_secs(4);
const SETTLE_INTERVAL: Duration = Duration::from_secs(2);
/// How often one node looks in etcd for the entries of nodes that have been lost.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(30);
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
    mirror: Mirror,
    budgets: Budgets,
    run_searches: RunSearches,
    current: Mutex<Round>,
    unstored: tokio::sync::Mutex<Unstored>,
    /// Held during [`AuditLog::recover`].
    recovering: tokio::sync::Mutex<()>,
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
    memory: Option<Permit>,
}

/// The rounds that the store has not acknowledged yet.
#[derive(Default)]
struct Unstored {
    own: VecDeque<(RoundId, Vec<AuditEntry>, Vec<Option<Permit>>)>,
    /// In the spool, from earlier processes.
    inherited: Vec<RoundId>,
    /// How many requests the inherited rounds that are now stored count. Their copies in etcd add nothing.
    inherited_counts: HashMap<Fingerprint, u32>,
}

impl AuditLog {
    pub(crate) fn new(
        process: Process,
        etcd: Etcd,
        store: Arc<dyn ObjectStore>,
        spool: PathBuf,
    ) -> AuditLog {
        let (spool, inherited) = Spool::open(spool);
        AuditLog {
            node: process.node.clone(),
            store,
            spool,
            mirror: Mirror::new(etcd, process),
            budgets: Budgets::default(),
            run_searches: RunSearches::new(),
            current: Round::new().into(),
            unstored: Unstored { inherited, ..Unstored::default() }.into(),
            recovering: Default::default(),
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
        let mut round = self.current.lock().unwrap();
        let (id, number) = (round.id, round.entries.len());
        if let Some(equal) = round.entries.get_mut(&action) {
            equal.count = equal.count.saturating_add(1);
            drop(memory);
            let bytes = bytes + u64::from(equal.count) * REPEAT_BYTES;
            if equal.memory.as_ref().is_some_and(|memory| memory.try_resize(bytes).is_ok()) {
                self.spool.append(id, &spooled(equal.number, &[]));
            }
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
            self.spool.append(id, &spooled(number, &json));
            round.entries.insert(action.clone(), entry);
        }
        drop(round);
        let AuditedAction { user, token, request, status, recording, query, detail, .. } = action;
        tracing::info!(target: "audit", user, token, request, status, recording, query, detail, "request");
    }

    /// Puts an action into the next commit, so that [`AuditLog::secure`] may need none of its own.
    pub(crate) fn announce(&self, action: AuditedAction) {
        self.mirror.announce(self.entry_for_mirror(action));
    }

    /// Begins that commit, which then runs beside the request's work.
    pub(crate) fn commit_announced(&self) {
        self.mirror.flush();
    }

    /// Makes `change` in one commit with the announced actions, and with other requests' changes.
    pub(crate) async fn commit_with_announced(&self, change: Change) -> Applied {
        self.mirror.commit_with(change).await
    }

    /// Returns once an action that has been recorded would outlive this machine. After an error, no
    /// data may be sent. `route` is the request without its IDs and parameters.
    pub(crate) async fn secure(&self, action: AuditedAction, route: &str) -> Result<(), ApiError> {
        let (is_spooled, entry) = (self.spool.confirm().await, self.entry_for_mirror(action));
        self.mirror.count(&entry, is_spooled);
        self.mirror.secure(entry, route).await
    }

    /// For a refusal that must not wait for etcd. Its route and recording get there with the next commit.
    pub(crate) async fn secure_soon(&self, action: AuditedAction, route: &str) {
        self.announce(by_route(action, route));
        self.commit_announced();
        self.spool.confirm().await;
    }

    /// Never returns.
    pub(crate) async fn run(&self, roster: &Roster) {
        tokio::join!(
            self.mirror.keep_committing(),
            self.keep_storing(),
            self.keep_recovering(roster)
        );
    }

    async fn keep_storing(&self) {
        loop {
            let next_round = tokio::time::sleep(STORE_INTERVAL);
            if let Err(error) = self.store_waiting().await {
                tracing::warn!(%error, "cannot store the audit log yet");
            }
            next_round.await;
        }
    }

    /// Every node recovers once, for its own earlier processes. After that only the first node does.
    async fn keep_recovering(&self, roster: &Roster) {
        while self.recover(roster).await.is_err() {
            tokio::time::sleep(STORE_INTERVAL).await;
        }
        loop {
            tokio::time::sleep(RECOVERY_INTERVAL).await;
            if roster.place_for_duties() == Some(0)
                && let Err(error) = self.recover(roster).await
            {
                tracing::debug!(%error, "cannot look for the audit entries of lost nodes now");
            }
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
        // The generation ends before the round does, so no later round's entry relies on it.
        if unstored.own.is_empty() {
            self.mirror.begin_generation();
        }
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
            for entry in self.store_inherited(round).await? {
                *unstored.inherited_counts.entry(Fingerprint::of(&entry)).or_default() +=
                    entry.count;
            }
            unstored.inherited.pop();
        }
        self.mirror.delete_past_generations().await
    }

    /// Stores this node's entries, and those that processes which have ended left in etcd.
    pub(crate) async fn recover(&self, roster: &Roster) -> Result<(), ApiError> {
        self.store_waiting().await?;
        let _turn = self.recovering.lock().await;
        for Process { id, node } in self.mirror.other_processes().await? {
            if node != self.node && roster.departed(&[id]).await.map_err(unavailable)?.is_empty() {
                continue;
            }
            let mut leftovers = self.mirror.leftovers_of(id).await?;
            let mut inherited = self.unstored.lock().await.inherited_counts.clone();
            leftovers.entries.retain_mut(|entry| {
                let stored = inherited.entry(Fingerprint::of(entry)).or_default();
                let common = entry.count.min(*stored);
                (entry.count, *stored) = (entry.count - common, *stored - common);
                entry.count > 0
            });
            // Two nodes that do this at once write the same objects.
            layout::store_round(&*self.store, RoundId(id.0), &leftovers.entries).await?;
            self.mirror.delete(leftovers).await?;
        }
        self.unstored.lock().await.inherited_counts = HashMap::new();
        Ok(())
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

    /// A file that cannot be read stays for the next start.
    async fn store_inherited(&self, round: RoundId) -> Result<Vec<AuditEntry>, ApiError> {
        match self.spool.read(round).await {
            Ok(text) => {
                let entries = spooled_entries(&text);
                layout::store_round(&*self.store, round, &entries).await?;
                self.spool.remove(round);
                return Ok(entries);
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the audit log's entries on the disk"),
        }
        Ok(Vec::new())
    }

    fn entry_for_mirror(&self, mut action: AuditedAction) -> AuditEntry {
        shorten(&mut action);
        let unix_milliseconds = unix_milliseconds().into();
        AuditEntry { unix_milliseconds, node: self.node.clone(), action, count: 1 }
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

/// A line of the spool. `json` is that of an [`AuditEntry`], or empty for one more request like entry `number`.
fn spooled(number: usize, json: &[u8]) -> Vec<u8> {
    [format!("{number} ").as_bytes(), json].concat()
}

fn spooled_entries(text: &[u8]) -> Vec<AuditEntry> {
    let mut entries = BTreeMap::<usize, AuditEntry>::new();
    for (number, json) in sound_lines(text).filter_map(|line| line.split_once(' ')) {
        let Ok(number) = number.parse() else { continue };
        if let Ok(entry) = serde_json::from_str(json) {
            entries.insert(number, entry);
        } else if let Some(entry) = entries.get_mut(&number) {
            entry.count = entry.count.saturating_add(1);
        }
    }
    entries.into_values().collect()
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
