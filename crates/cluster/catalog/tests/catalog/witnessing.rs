//! Confirming a claim's readers while the store gives no answer.

use std::time::Duration;

use contrail_catalog::{Catalog, Entry, Error};
use contrail_etcd::KeyValue;
use contrail_settings::Durability;
use tokio::task::JoinHandle;

use crate::fixture::{Fixture, Sample, user};

/// Long enough for the watch to be asked.
const PATIENCE: Duration = Duration::from_secs(2);
const TRIES_MAX: usize = 60;

/// Another node, which has not asked the store about any claim.
fn watching_node(fixture: &Fixture) -> (Catalog, JoinHandle<()>) {
    let catalog = Catalog::new(fixture.etcd.clone(), fixture.store.clone(), Durability::Vouched);
    (catalog.clone(), tokio::spawn(catalog.keep_watching_labels()))
}

async fn first_verdict(node: &Catalog, entry: &Entry) -> bool {
    for _ in 0..TRIES_MAX {
        if let Ok(is_outdated) = node.is_outdated(entry, PATIENCE).await {
            return is_outdated;
        }
    }
    panic!("the node never knows");
}

/// Gives the claim as it was before, and a backup of that time.
async fn remove_a_reader(fixture: &Fixture) -> (Entry, Vec<KeyValue>) {
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    let shared = catalog.set_readers(sample.id, None, &ada, vec!["user:bob".into()]).await.unwrap();
    let backup = fixture.back_up().await;
    catalog.set_readers(sample.id, None, &ada, Vec::new()).await.unwrap();
    (shared, backup)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_goes_by_etcd_until_that_is_rolled_back_even_if_its_watch_stands_still() {
    for stands_still in [false, true] {
        let fixture = Fixture::start().await;
        let (shared, backup) = remove_a_reader(&fixture).await;
        let _outage = fixture.store.barrier.write().await;
        let (node, watch) = watching_node(&fixture);
        assert!(!first_verdict(&node, &node.list().await.unwrap()[0]).await);
        assert!(first_verdict(&node, &shared).await);
        if stands_still {
            watch.abort();
            watch.await.unwrap_err();
        }
        fixture.restore(backup).await;
        assert!(matches!(node.is_outdated(&shared, PATIENCE).await, Err(Error::Unconfirmed)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_that_begins_after_a_rollback_counts_for_nothing_until_the_store_has_answered() {
    let fixture = Fixture::start().await;
    let (shared, backup) = remove_a_reader(&fixture).await;
    fixture.restore(backup).await;
    let outage = fixture.store.barrier.write().await;
    let (node, _watch) = watching_node(&fixture);
    assert!(matches!(node.is_outdated(&shared, PATIENCE).await, Err(Error::Unconfirmed)));
    drop(outage);
    assert!(first_verdict(&node, &shared).await);
}
