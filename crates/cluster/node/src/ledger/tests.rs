//! Rounds and compaction, against a store in memory. `queries/ledger_tests.rs` has those that need etcd.

use futures::future::join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::compaction::compact;
use super::index::Index;
use super::pace::REPEAT_AFTER;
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

/// Keeps adding an entry every 50 ms. Gives the rounds that this has stored, and their puts.
async fn rounds_and_puts_in(seconds: u64, ledger: &Arc<Ledger>) -> (usize, usize) {
    for token in 0..20 * seconds {
        ledger.add(&demotion(token as usize));
        sleep(Duration::from_millis(50)).await;
    }
    let rounds = std::mem::take(&mut ledger.queue.lock().unwrap().stored);
    (rounds.len(), rounds.iter().map(|round| round.names.len()).sum())
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_gets_each_round_once_and_fewer_of_them_until_it_is_quick_again() {
    let (store, ledger) = start(Duration::from_secs(1));
    let (rounds, puts) = rounds_and_puts_in(10, &ledger).await;
    assert!(puts <= rounds + 5, "{puts} puts of {rounds} rounds");
    let (rounds, puts) = rounds_and_puts_in(60, &ledger).await;
    assert!(puts == rounds && rounds < 40, "{puts} puts of {rounds} rounds");

    let quick = Duration::from_millis(15);
    store.config_mut(|config| config.wait_put_per_call = quick);
    rounds_and_puts_in(2, &ledger).await;
    for token in 0..10 {
        let began = Instant::now();
        ledger.store(&demotion(token)).await.unwrap();
        assert!(began.elapsed() < 2 * quick);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_stalls_again_and_again_gets_few_repeats() {
    let ((store, ledger), began) = (start(Duration::ZERO), Instant::now());
    for token in 0..90 {
        let put_time = Duration::from_secs(if token % 3 == 0 { 2 } else { 0 });
        store.config_mut(|config| config.wait_put_per_call = put_time);
        ledger.store(&demotion(token)).await.unwrap();
    }
    assert!(began.elapsed() <= Duration::from_secs(61));
    let (rounds, puts) = rounds_and_puts_in(0, &ledger).await;
    assert!(puts <= rounds + 16, "{puts} puts of {rounds} rounds");
}

#[tokio::test(start_paused = true)]
async fn repeats_that_overtake_a_stuck_put_never_run_out() {
    let (store, ledger) = start(Duration::ZERO);
    for token in 0..100 {
        store.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3600));
        let (began, ticket) = (Instant::now(), ledger.add(&demotion(token)));
        sleep(REPEAT_AFTER / 2).await;
        store.config_mut(|config| config.wait_put_per_call = Duration::from_millis(15));
        ledger.until_stored(ticket).await.unwrap();
        assert!(began.elapsed() < REPEAT_AFTER * 5 / 4, "round {token}");
    }
}
