//! The audit log: who read and asked what.
//!
//! An entry goes to the node's own log before its response leaves, and to the store within seconds, as
//! `audit/HOUR/MILLISECONDS-RANDOM` (both counted from 1970), which holds JSON lines. Entries that wait
//! for the store are charged to their user, and a user whose share is full is refused. So neither a
//! flood nor an outage lets a user read without a trace.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use contrail_api::{ApiError, AuditEntry, AuditFilter, AuditPage, AuditedAction, ErrorCode};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::queries::unix_milliseconds;
use crate::quota::Permit;
use crate::stored::{encode, unavailable};

const PREFIX: &str = "audit";
const STORE_INTERVAL: Duration = Duration::from_secs(5);
const ENTRIES_PER_OBJECT: usize = 1000;
/// A page ends after this many objects, or once it has as many entries as one object.
const OBJECTS_PER_PAGE: usize = 64;
const TEXT_BYTES_MAX: usize = 2 << 10;
const HOUR_MILLISECONDS: u64 = 3_600_000;
/// What an entry takes besides its two texts.
const FIXED_ENTRY_BYTES: u64 = 512;
/// Reserve this much before handling a request.
pub(crate) const ENTRY_BYTES_MAX: u64 = FIXED_ENTRY_BYTES + 2 * TEXT_BYTES_MAX as u64;

pub(crate) struct AuditLog {
    node: String,
    store: Arc<dyn ObjectStore>,
    waiting: Mutex<HashMap<AuditedAction, Waiting>>,
    /// The objects that the store has not acknowledged yet. Each keeps its name, so a repeat is harmless.
    unstored: tokio::sync::Mutex<Vec<Batch>>,
}

struct Waiting {
    unix_milliseconds: u64,
    count: u32,
    memory: Permit,
}

struct Batch {
    path: Path,
    lines: Bytes,
    _memory: Vec<Permit>,
}

impl AuditLog {
    pub(crate) fn new(node: String, store: Arc<dyn ObjectStore>) -> AuditLog {
        AuditLog { node, store, waiting: Mutex::default(), unstored: Default::default() }
    }

    /// With no `memory`, the entry goes only to the node's own log.
    pub(crate) fn record(&self, mut action: AuditedAction, memory: Option<Permit>) {
        let mut bytes = FIXED_ENTRY_BYTES;
        for text in [&mut action.request].into_iter().chain(&mut action.detail) {
            *text = text[..text.floor_char_boundary(TEXT_BYTES_MAX)].into();
            bytes += text.len() as u64;
        }
        let mut waiting = self.waiting.lock().unwrap();
        if let Some(equal) = waiting.get_mut(&action) {
            equal.count = equal.count.saturating_add(1);
            return;
        }
        if let Some(memory) = memory {
            memory.try_resize(bytes).expect("the most that an entry takes was reserved");
            let entry = Waiting { unix_milliseconds: unix_milliseconds(), count: 1, memory };
            waiting.insert(action.clone(), entry);
        }
        drop(waiting);
        let AuditedAction { user, token, request, status, recording, query, detail } = action;
        tracing::info!(target: "audit", user, token, request, status, recording, query, detail, "request");
    }

    /// Never returns.
    pub(crate) async fn keep_storing(&self) {
        loop {
            tokio::time::sleep(STORE_INTERVAL).await;
            if let Err(error) = self.store_waiting().await {
                tracing::warn!(%error, "cannot store the audit log yet");
            }
        }
    }

    pub(crate) async fn store_waiting(&self) -> Result<(), ApiError> {
        let mut unstored = self.unstored.lock().await;
        let mut waiting: Vec<_> = self.waiting.lock().unwrap().drain().collect();
        waiting.sort_by_key(|(_, entry)| entry.unix_milliseconds);
        while !waiting.is_empty() {
            unstored.push(self.batch(waiting.drain(..waiting.len().min(ENTRIES_PER_OBJECT))));
        }
        while let Some(Batch { path, lines, .. }) = unstored.first() {
            self.store.put(path, lines.clone().into()).await.map_err(unavailable)?;
            unstored.remove(0);
        }
        Ok(())
    }

    /// An object is named after its newest entry.
    fn batch(&self, entries: impl Iterator<Item = (AuditedAction, Waiting)>) -> Batch {
        let (mut lines, mut _memory, mut newest) = (Vec::new(), Vec::new(), 0);
        for (action, Waiting { unix_milliseconds, count, memory }) in entries {
            newest = unix_milliseconds;
            let node = self.node.clone();
            lines.extend(encode(&AuditEntry {
                unix_milliseconds: newest.into(),
                node,
                action,
                count,
            }));
            lines.push(b'\n');
            _memory.push(memory);
        }
        let path = format!("{}-{:016x}", name_at(newest), rand::random::<u64>()).into();
        Batch { path, lines: lines.into(), _memory }
    }

    pub(crate) async fn page(&self, filter: &AuditFilter) -> Result<AuditPage, ApiError> {
        let since = filter.since_unix_milliseconds.unwrap_or_default().0;
        let start = filter.after.clone().unwrap_or_else(|| name_at(since));
        let is_wanted = |entry: &AuditEntry| {
            entry.unix_milliseconds.0 >= since
                && filter.user.as_ref().is_none_or(|user| *user == entry.action.user)
                && (filter.recording.is_none() || filter.recording == entry.action.recording)
        };
        let mut page = AuditPage::default();
        for path in self.objects_after(&start).await? {
            let read = async { self.store.get(&path).await?.bytes().await };
            let lines = read.await.map_err(unavailable)?;
            for entry in serde_json::Deserializer::from_slice(&lines).into_iter() {
                let unreadable =
                    |error| ApiError::new(ErrorCode::Internal, format!("{path}: {error}"));
                page.entries.extend(Some(entry.map_err(unreadable)?).filter(is_wanted));
            }
            page.next = Some(path.into());
            if page.entries.len() >= ENTRIES_PER_OBJECT {
                break;
            }
        }
        Ok(page)
    }

    /// The next few, all of one hour.
    async fn objects_after(&self, start: &str) -> Result<Vec<Path>, ApiError> {
        let listing = self.store.list_with_delimiter(Some(&PREFIX.into())).await;
        let mut hours = listing.map_err(unavailable)?.common_prefixes;
        hours.sort();
        for hour in hours.iter().filter(|hour| *format!("{hour}/~") > *start) {
            let objects = self.store.list(Some(hour)).map_ok(|object| object.location);
            let mut paths: Vec<Path> = objects.try_collect().await.map_err(unavailable)?;
            paths.retain(|path| path.as_ref() > start);
            paths.sort();
            paths.truncate(OBJECTS_PER_PAGE);
            if !paths.is_empty() {
                return Ok(paths);
            }
        }
        Ok(Vec::new())
    }
}

fn name_at(unix_milliseconds: u64) -> String {
    format!("{PREFIX}/{:08}/{unix_milliseconds:014}", unix_milliseconds / HOUR_MILLISECONDS)
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::quota::Quotas;

    #[tokio::test]
    async fn a_flood_is_refused_until_it_is_stored_and_pages_miss_nothing() {
        let log = AuditLog::new("alpha".into(), Arc::new(InMemory::new()));
        let pool =
            Quotas::new(&crate::memory::MemoryPlan::of(0), &Default::default()).audit_entries;
        let record = |user: &str, request: String| {
            let memory = pool.try_take(user, ENTRY_BYTES_MAX).ok()?;
            log.record(
                AuditedAction { user: user.into(), request, ..Default::default() },
                Some(memory),
            );
            Some(())
        };
        let flood = (0..).map_while(|index: u32| record("eve", index.to_string())).count();
        (0..3).for_each(|_| record("ann", "the same".into()).unwrap());
        log.store_waiting().await.unwrap();
        record("eve", "again".into()).unwrap();

        let (mut filter, mut entries) = (AuditFilter::default(), Vec::new());
        while let AuditPage { entries: more, next: Some(next) } = log.page(&filter).await.unwrap() {
            entries.extend(more);
            filter.after = Some(next);
        }
        assert_eq!(entries.len(), flood + 1);
        assert_eq!(entries.iter().find(|entry| entry.action.user == "ann").unwrap().count, 3);
    }
}
