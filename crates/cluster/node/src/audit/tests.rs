use contrail_peers::PeerId;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;
use crate::quota::{FairPool, Quotas};

fn pool() -> FairPool {
    Quotas::new(&crate::memory::MemoryPlan::of(0), &Default::default()).audit_entries
}

fn start() -> AuditLog {
    let store = Arc::new(InMemory::new());
    AuditLog::new("alpha".into(), store.clone(), Ledger::new(store, PeerId(1)))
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
    let (log, pool) = (start(), pool());
    let record = |user, request| record(&log, &pool, user, request);
    let flood = (0..).map_while(|index: u32| record("eve", index.to_string())).count();
    (0..3).for_each(|_| record("ann", "the same".into()).unwrap());
    log.store_waiting().await.unwrap();
    record("eve", "again".into()).unwrap();

    let entries = read_all(&log).await;
    assert_eq!(entries.len(), flood + 2);
    assert_eq!(entries.iter().find(|entry| entry.action.user == "ann").unwrap().count, 3);
}

/// These are the entries whose responses do not wait for the store.
#[tokio::test(start_paused = true)]
async fn an_entry_that_just_misses_a_round_is_in_the_store_within_five_seconds() {
    let wait_put_per_call = Duration::from_millis(400);
    let config = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let log = AuditLog::new("alpha".into(), store.clone(), Ledger::new(store.clone(), PeerId(1)));
    let action = |request: &str| AuditedAction { request: request.into(), ..Default::default() };
    log.secure_soon(action("in time"));
    tokio::time::sleep(Duration::from_millis(100)).await;
    log.secure_soon(action("too late"));
    tokio::time::sleep(Duration::from_secs(5)).await;

    let mut stored = String::new();
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = store.get(&object.location).await.unwrap().bytes().await.unwrap();
        stored += &String::from_utf8_lossy(&bytes);
    }
    assert!(stored.contains("in time") && stored.contains("too late"), "{stored}");
}

#[tokio::test]
async fn any_id_of_a_run_finds_the_reads_of_all_its_lengths_and_copies() {
    let log = start();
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
