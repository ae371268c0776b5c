//! Rounds and compaction, against a store in memory. `queries/ledger_tests.rs` has those that need etcd.

use futures::future::join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::compaction::compact;
use super::index::Index;
use super::*;

type SlowStore = Arc<ThrottledStore<InMemory>>;

fn start(put_time: Duration) -> (SlowStore, Arc<Ledger>) {
    let config = ThrottleConfig { wait_put_per_call: put_time, ..ThrottleConfig::default() };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
    (store.clone(), Ledger::new(store, PeerId(1)))
}

fn demotion(token: usize) -> Entry {
    let fields = serde_json::json!({"demotion": {
        "token": token.to_string(),
        "groups": [],
        "administrator": false,
        "unix_milliseconds": unix_milliseconds(),
    }});
    serde_json::from_value(fields).unwrap()
}

async fn live_entries(ledger: &Ledger) -> usize {
    let mut index = Index::with_rounds();
    index.refresh(&ledger.objects).await.unwrap();
    index.live().len()
}

#[tokio::test(start_paused = true)]
async fn concurrent_entries_share_a_put_and_each_is_stored_before_its_call_returns() {
    let (_, ledger) = start(Duration::from_millis(15));
    let store = async |token| {
        ledger.store(&demotion(token)).await.unwrap();
        assert!(live_entries(&ledger).await > token);
    };
    join_all((0..100).map(store)).await;
    assert_eq!(ledger.objects.list().await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_makes_fewer_rounds_and_a_lone_request_waits_for_none() {
    let put_time = Duration::from_millis(15);
    let ((_, ledger), began) = (start(put_time), Instant::now());
    for token in 0..10 {
        ledger.store(&demotion(token)).await.unwrap();
    }
    assert_eq!(began.elapsed(), 10 * put_time);
    for token in 0..3000 {
        ledger.add(&demotion(token));
        sleep(Duration::from_millis(1)).await;
    }
    assert!(ledger.objects.list().await.unwrap().len() < 10 + 50);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_is_stuck_is_repeated_under_another_name() {
    let (store, ledger) = start(Duration::from_secs(3600));
    let ticket = ledger.add(&demotion(0));
    sleep(REPEAT_AFTER / 2).await;
    store.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
    ledger.until_stored(ticket).await.unwrap();
    assert_eq!(ledger.queue.lock().unwrap().stored[0].names.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_the_store_does_not_take_in_time_fails_its_request_and_is_stored_later() {
    let (_, ledger) = start(4 * STORE_PATIENCE);
    let ticket = ledger.add(&demotion(0));
    assert_eq!(ledger.until_stored(ticket).await, Err(store_takes_no_writes()));
    ledger.set_store_is_away(true);
    assert_eq!(ledger.until_stored(ticket).await, Err(store_is_away()));
    ledger.set_store_is_away(false);
    sleep(STORE_PATIENCE).await;
    assert_eq!(ledger.check_store(), Err(store_takes_no_writes()));

    sleep(4 * STORE_PATIENCE).await;
    assert_eq!((ledger.check_store(), ledger.until_stored(ticket).await), (Ok(()), Ok(())));
    assert_eq!(live_entries(&ledger).await, 1);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_compact_at_once_lose_nothing_and_leave_one_object() {
    let (store, ledger) = start(Duration::from_millis(15));
    store.config_mut(|config| config.wait_delete_per_call = Duration::from_millis(1));
    for token in 0..50 {
        ledger.objects.put(&Name::new(), demotion(token).line().into()).await.unwrap();
    }
    let compact_after = async |delay| {
        let mut index = Index::default();
        sleep(Duration::from_millis(delay)).await;
        for _ in 0..3 {
            index.refresh(&ledger.objects).await.unwrap();
            compact(&mut index, &ledger.objects).await.unwrap();
            assert_eq!(live_entries(&ledger).await, 50);
        }
    };
    join_all([0, 0, 7, 16, 40].map(compact_after)).await;
    compact_after(0).await;
    assert_eq!(ledger.objects.list().await.unwrap().len(), 1);
}
