use std::path::Path;

use contrail_peers::PeerId;
use futures::StreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;
use crate::quota::{FairPool, Quotas};

fn pool() -> FairPool {
    Quotas::new(&crate::memory::MemoryPlan::of(0), &Default::default()).audit_entries
}

/// Its etcd is never called, since these tests secure no entry.
async fn start(store: Arc<dyn ObjectStore>, spool: &Path) -> AuditLog {
    let unused = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let etcd = Etcd::connect(&[format!("http://{unused}")], None).await.unwrap();
    AuditLog::new(Process { id: PeerId(1), node: "alpha".into() }, etcd, store, spool.into())
}

fn record(log: &AuditLog, pool: &FairPool, user: &str, request: String) -> Option<()> {
    let memory = pool.try_take(user, ENTRY_BYTES_MAX).ok()?;
    log.record(AuditedAction { user: user.into(), request, ..Default::default() }, Some(memory));
    Some(())
}

async fn read_all(log: &AuditLog) -> Vec<AuditEntry> {
    read(log, AuditFilter::default()).await
}

async fn read(log: &AuditLog, mut filter: AuditFilter) -> Vec<AuditEntry> {
    log.store_waiting().await.unwrap();
    let mut entries = Vec::new();
    while let AuditPage { entries: more, next: Some(next) } =
        log.page(&filter, Ok(())).await.unwrap()
    {
        entries.extend(more);
        filter.after = Some(next);
    }
    entries
}

#[tokio::test]
async fn a_flood_is_refused_until_it_is_stored_and_pages_miss_nothing() {
    let (spool, pool) = (tempfile::tempdir().unwrap(), pool());
    let log = start(Arc::new(InMemory::new()), spool.path()).await;
    let record = |user, request| record(&log, &pool, user, request);
    let flood = (0..).map_while(|index: u32| record("eve", index.to_string())).count();
    (0..3).for_each(|_| record("ann", "the same".into()).unwrap());
    log.store_waiting().await.unwrap();
    record("eve", "again".into()).unwrap();

    let entries = read_all(&log).await;
    assert_eq!(entries.len(), flood + 2);
    assert_eq!(entries.iter().find(|entry| entry.action.user == "ann").unwrap().count, 3);
}

#[tokio::test]
async fn any_id_of_a_run_finds_the_reads_of_all_its_lengths_and_copies() {
    let spool = tempfile::tempdir().unwrap();
    let log = start(Arc::new(InMemory::new()), spool.path()).await;
    for (id, claim) in [("early", "run"), ("last", "run"), ("last", "copy"), ("other", "another")] {
        let (recording, claims) = (Some(id.into()), vec![claim.into()]);
        log.record_without_memory(AuditedAction { recording, claims, ..Default::default() }, "");
    }
    let about = |id: &str, claims: &str| AuditFilter {
        recording: Some(id.into()),
        claims: Some(claims.into()),
        ..AuditFilter::default()
    };
    for filter in [about("early", ""), about("last", ""), about("last", "copy")] {
        let claims = read(&log, filter).await.into_iter().flat_map(|entry| entry.action.claims);
        assert_eq!(Vec::from_iter(claims), ["run", "run", "copy"]);
    }
    let expired = || Err(ApiError::new(contrail_api::ErrorCode::LengthExpired, ""));
    log.page(&about("early", ""), expired()).await.unwrap();
    log.page(&about("unlogged", ""), expired()).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_just_misses_a_round_is_in_the_store_within_five_seconds() {
    let (spool, pool) = (tempfile::tempdir().unwrap(), pool());
    let wait_put_per_call = Duration::from_millis(400);
    let config = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let log = start(store.clone(), spool.path()).await;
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
    let log = start(store.clone(), spool.path()).await;
    for request in ["first", "second", "second", "third", "third"] {
        record(&log, &pool, "ann", request.into()).unwrap();
    }
    let (name, text) = loop {
        log.spool.confirm().await;
        let Some(file) = std::fs::read_dir(&spool).unwrap().flatten().next() else { continue };
        let text = std::fs::read_to_string(file.path()).unwrap();
        if text.ends_with("2 ") {
            break (file.file_name(), text);
        }
    };
    let stored = read_all(&log).await;
    std::fs::write(copy.path().join(&name), &text).unwrap();
    assert_eq!(read_all(&start(store, copy.path()).await).await, stored);

    let damaged = tempfile::tempdir().unwrap();
    std::fs::write(damaged.path().join(name), text.replace("\"second", "\"sec0nd")).unwrap();
    let kept = read_all(&start(Arc::new(InMemory::new()), damaged.path()).await).await;
    assert_eq!(kept, [stored[0].clone(), stored[2].clone()]);
}
