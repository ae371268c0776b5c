//! A node's index of the catalog: it is as exact as a read of etcd, and costs only a small one.

use contrail_catalog::{Catalog, Claim, Entry};
use contrail_settings::Durability;

use crate::fixture::{Commands, Fixture, Sample, connect, named, user};

async fn indexed(catalog: &Catalog) -> Vec<Entry> {
    catalog.read_index(|index| index.listed_from((0, 0)).map(Claim::entry).collect()).await.unwrap()
}

async fn going_by(catalog: &Catalog, word: &str) -> Vec<Entry> {
    catalog.read_index(|index| index.going_by(word).map(Claim::entry).collect()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn another_nodes_index_has_each_change_at_once_also_while_members_fail_or_etcd_goes_back() {
    let fixture = Fixture::start().await;
    let (writer, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let (etcd, store) = (connect(&fixture.cluster).await, fixture.store.clone());
    let reader = Catalog::new(etcd, store, Durability::Vouched);
    assert_eq!(indexed(&reader).await, []);
    sample.claim(writer, "ada", "day-0").await.unwrap();
    let (backup, first) = (fixture.back_up().await, indexed(&reader).await);
    let mut number = 0;
    for paused in [None, Some("etcd-0"), Some("etcd-1"), Some("etcd-2"), None] {
        paused.inspect(|member| fixture.cluster.pause(member).unwrap());
        for _ in 0..10 {
            let [old, new] = [number, number + 1].map(|number| format!("day-{number}"));
            // A change that was applied twice, or met an election, may have been reported as failed.
            while going_by(writer, &new).await.is_empty() {
                _ = writer.relabel_named(sample.id, Some(&old), &ada, &named(&new)).await;
            }
            assert_eq!(going_by(&reader, &new).await.len(), 1, "{paused:?}");
            assert_eq!(going_by(&reader, &old).await, []);
            number += 1;
        }
        paused.inspect(|member| fixture.cluster.resume(member).unwrap());
    }
    assert_eq!(indexed(&reader).await, writer.list().await.unwrap());
    fixture.restore(backup).await;
    assert_eq!(indexed(&reader).await, first);
    writer.rebuild().await.unwrap();
    assert_eq!(going_by(&reader, &format!("day-{number}")).await.len(), 1);
    writer.delete_named(sample.id, None, &ada).await.unwrap();
    assert_eq!(indexed(&reader).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_and_an_upload_cost_etcd_the_same_in_a_catalog_of_any_size() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, mut count) = (&fixture.catalog, 0);
    let sample = Sample::new(1);
    let mut costs = Vec::new();
    for size in [3, 60] {
        while count < size {
            sample.claim(catalog, &format!("user-{count}"), &format!("run-{count}")).await.unwrap();
            count += 1;
        }
        let other = Sample::new(size + 10);
        let at_first = fixture.etcd_traffic().0;
        other.claim(catalog, "ada", &format!("new-{size}")).await.unwrap();
        indexed(catalog).await;
        let uploaded = fixture.etcd_traffic().0;
        assert_eq!(going_by(catalog, "run-2").await.len(), 1);
        costs.push([uploaded - at_first, fixture.etcd_traffic().0 - uploaded]);
    }
    let [[small_upload, _], [large_upload, large_name]] = costs[..] else { unreachable!() };
    assert!(large_upload < 1.5 * small_upload && large_name < 500.0, "{costs:?}");
}
