//! A request that was let in before etcd was lost, and goes on when its rebuild has entered only a part.

use contrail_catalog::{Catalog, ClaimVersion, Entry, Error, between_rebuilds, pin};
use contrail_etcd::{Era, Txn, TxnOp};

use crate::fixture::{Fixture, Sample, hold, named, user};
use crate::races::Pause;
use crate::trust::{assert_rebuilding, believed_list, new_node, verdict};

const JOB_KEY: &str = "/contrail/catalog/rebuild";

async fn write(fixture: &Fixture, change: TxnOp) {
    fixture.etcd.txn(Txn::new().and_then([change])).await.unwrap();
}

async fn let_in(node: &Catalog) -> Era {
    verdict(node).await.unwrap();
    node.believed_era()
}

/// Uploads a recording, and begins a query of its owner's on it.
async fn queried(fixture: &Fixture, sample: &Sample) -> Entry {
    let claim = sample.upload(&fixture.catalog).await.unwrap();
    write(fixture, pin(sample.id, "q1", "ada")).await;
    claim
}

/// The recordings are back, and the queries are not.
async fn rebuild_halfway(fixture: &Fixture) {
    fixture.restore(Vec::new()).await;
    let rebuilder = new_node(fixture);
    assert_rebuilding(&rebuilder).await;
    rebuilder.rebuild().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_stands_still_at_any_step_passes_no_query_in_a_rebuild() {
    let (mut fixture, sample, ada) =
        (Fixture::with_one_member().await, Sample::new(1), user("ada"));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let claim = queried(&fixture, &sample).await;
        let delete = catalog.delete(sample.id, ClaimVersion::of(&claim), &ada);
        let delete = between_rebuilds(let_in(catalog).await, delete);
        pause.interleave(delete, rebuild_halfway(&fixture)).await.0.unwrap_err();
        assert_eq!(catalog.list().await.unwrap(), [claim]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_passes_no_query_in_an_empty_etcd_or_in_a_recovery_of_its_own_era() {
    let (mut fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    for is_empty in [true, false] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let claim = queried(&fixture, &sample).await;
        let era = let_in(catalog).await;
        if is_empty {
            fixture.restore(Vec::new()).await;
        } else {
            write(&fixture, contrail_catalog::unpin(sample.id, "q1")).await;
            // A job that cannot be read counts as a recovery.
            write(&fixture, TxnOp::put(JOB_KEY, "?", None)).await;
        }
        let ada = user("ada");
        let delete = catalog.delete(sample.id, ClaimVersion::of(&claim), &ada);
        between_rebuilds(era, delete).await.unwrap_err();
        assert!(!catalog.has_tombstone(claim.folder).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_upload_or_renaming_takes_a_name_that_a_rebuild_has_not_entered_yet() {
    let (fixture, ada) = (Fixture::with_one_member().await, user("ada"));
    let (catalog, [his, hers, staged]) = (&fixture.catalog, [1, 2, 3].map(Sample::new));
    let bobs = his.claim(catalog, "bob", "run").await.unwrap();
    let adas = ClaimVersion::of(&hers.claim(catalog, "ada", "other").await.unwrap());
    let upload = staged.stage(catalog).await;
    let era = let_in(catalog).await;

    let mut entered = fixture.back_up().await;
    let is_left_out = |key: &str| {
        key.contains(&bobs.folder.to_string()) || key.ends_with("names/run") || key.contains("mark")
    };
    entered.retain(|entry| !is_left_out(entry.key_str().unwrap()));
    fixture.restore(entered).await;
    assert_rebuilding(&new_node(&fixture)).await;
    let to_run = named("run");
    between_rebuilds(era, catalog.change_label(hers.id, adas, &ada, &to_run)).await.unwrap_err();
    between_rebuilds(era, staged.finish(catalog, upload)).await.unwrap_err();
    assert!(believed_list(&new_node(&fixture)).await.contains(&bobs));
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_write_beside_an_operators_rebuild_and_after_a_recovery_that_came_before_them() {
    let (fixture, sample, ada) = (Fixture::with_one_member().await, Sample::new(1), user("ada"));
    let catalog = &fixture.catalog;
    let claim = sample.upload(catalog).await.unwrap();
    let change = async |era, claim: &Entry, is_held| {
        let change = hold(is_held);
        between_rebuilds(
            era,
            catalog.change_label(sample.id, ClaimVersion::of(claim), &ada, &change),
        )
        .await
    };
    let earlier = let_in(catalog).await;
    catalog.begin_rebuild().await.unwrap();
    let held = change(earlier, &claim, true).await.unwrap();

    fixture.restore(Vec::new()).await;
    believed_list(catalog).await;
    assert!(matches!(change(earlier, &held, false).await, Err(Error::Rebuilding(_))));
    change(let_in(catalog).await, &held, false).await.unwrap();
}
