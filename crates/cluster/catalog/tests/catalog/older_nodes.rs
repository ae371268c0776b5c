//! A catalog that nodes of 0.4.0 use too, as they do during a rolling upgrade.

use std::time::Duration;

use contrail_catalog::{Claim, Error};
use contrail_etcd::{RECENT_MEMBERS_PREFIX, Txn, TxnOp};
use serde_json::{Value, json};

use crate::fixture::{Fixture, Sample};

async fn put(fixture: &Fixture, key: &str, value: &Value) {
    let put = TxnOp::put(key, value.to_string(), None);
    fixture.etcd.txn(Txn::new().and_then([put])).await.unwrap();
}

/// Returns once the catalog must have noticed.
async fn start_node(fixture: &Fixture, record: Value) {
    put(fixture, &format!("{RECENT_MEMBERS_PREFIX}00ab/worker-7"), &record).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_that_an_older_node_cannot_read_waits_until_that_is_upgraded() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(2));
    Sample::new(1).claim(catalog, "ada", "before").await.unwrap();

    start_node(&fixture, json!({})).await;
    let refusal = sample.claim(catalog, "ada", "during").await.unwrap_err();
    assert!(matches!(&refusal, Error::Upgrading { node, .. } if node == "worker-7"), "{refusal}");
    assert_eq!(catalog.list().await.unwrap().len(), 1);

    start_node(&fixture, json!({"release": "0.5.0"})).await;
    sample.claim(catalog, "ada", "during").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_has_each_change_of_an_older_node_at_once() {
    let fixture = Fixture::with_one_member().await;
    let catalog = &fixture.catalog;
    Sample::new(1).claim(catalog, "ada", "day").await.unwrap();
    start_node(&fixture, json!({})).await;
    let found = fixture.etcd.list("/contrail/catalog/uploads/").await.unwrap().remove(0);
    let mut folder: Value = found.json().unwrap();
    for number in 0..300 {
        let name = format!("day-{number}");
        folder["label"]["name"] = json!(name);
        put(&fixture, found.key_str().unwrap(), &folder).await;
        let entries = catalog.read_index(|index| index.going_by(&name).map(Claim::entry).count());
        assert_eq!(entries.await.unwrap(), 1, "{name}");
    }
}
