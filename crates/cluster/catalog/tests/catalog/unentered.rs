//! A recovery ends without a claim that it cannot enter, and nothing passes for whole without that.

use contrail_catalog::{Catalog, Error, UploadId};
use contrail_etcd::{Txn, TxnOp};
use object_store::ObjectStoreExt;
use serde_json::Value;

use crate::fixture::{Commands, Fixture, Sample, user};
use crate::trust::{assert_rebuilding, believed_list, eventually, new_node, run};

const JOB_KEY: &str = "/contrail/catalog/rebuild";

async fn newcomers(catalog: &Catalog) -> Vec<(UploadId, bool)> {
    let newcomers = catalog.newcomers().await.unwrap();
    Vec::from_iter(newcomers.iter().map(|it| (it.upload, it.stands_for_others)))
}

/// Makes the recovery believe that the store has failed on the folder since long ago.
async fn end_patience(fixture: &Fixture, upload: UploadId) {
    let mut job: Value = fixture.etcd.get(JOB_KEY).await.unwrap().unwrap().json().unwrap();
    job["failing_since"][upload.to_string()] = 0.into();
    let put = TxnOp::put(JOB_KEY, job.to_string(), None);
    fixture.etcd.txn(Txn::new().and_then([put])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_on_which_the_store_fails_is_awaited_and_comes_back_by_itself() {
    let (mut fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    for is_label_readable in [true, false] {
        fixture.reset().await;
        let claim = sample.upload(&fixture.catalog).await.unwrap();
        let prefix = if is_label_readable { "recordings/" } else { "" };
        *fixture.store.failing.lock().unwrap() = Some(format!("{prefix}{}", claim.folder));
        fixture.restore(Vec::new()).await;
        let node = &new_node(&fixture);
        assert_rebuilding(node).await;
        end_patience(&fixture, claim.folder).await;
        let _running = run(node);
        eventually(async || node.check_etcd_now().await.is_ok()).await;

        assert_eq!(newcomers(node).await, [(claim.folder, !is_label_readable)]);
        assert!(matches!(node.is_readable_for_queries(sample.id).await, Err(Error::Unentered)));
        assert!(matches!(node.confirmed_entry(claim.folder).await, Err(Error::Unentered)));
        if is_label_readable {
            assert_ne!(Sample::new(2).claim(node, "bob", "run").await.unwrap().label.name, "run");
        }
        *fixture.store.failing.lock().unwrap() = None;
        eventually(async || node.check_all_entered().await.is_ok()).await;
        assert_eq!(node.describe(sample.id).await.unwrap(), claim);
        assert_eq!(newcomers(node).await, []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_claim_is_awaited_until_it_is_dismissed() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    let catalog = &fixture.catalog;
    let upload = sample.upload(catalog).await.unwrap().folder;
    fixture.store.delete(&sample.first_chunk_in(upload)).await.unwrap();
    let rest = fixture.contents().await;
    fixture.restore(Vec::new()).await;
    assert_eq!(believed_list(&new_node(&fixture)).await, []);
    catalog.clean(0).await.unwrap();

    assert_eq!(newcomers(catalog).await, [(upload, false)]);
    catalog.check_all_entered().await.unwrap();
    assert!(matches!(catalog.dismiss(upload, &user("eve")).await, Err(Error::NotOwner(_))));
    catalog.dismiss(upload, &user("ada")).await.unwrap();
    catalog.clean(0).await.unwrap();
    assert_eq!(newcomers(catalog).await, []);
    assert_eq!(fixture.contents().await, rest);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_claim_that_is_uploaded_again_and_deleted_is_no_longer_awaited() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    let (catalog, claim) = (&fixture.catalog, sample.upload(&fixture.catalog).await.unwrap());
    fixture.store.delete(&format!("recordings/{}/manifest", claim.folder).into()).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_eq!(believed_list(&new_node(&fixture)).await, []);
    assert_eq!(newcomers(catalog).await, [(claim.folder, false)]);

    assert_eq!(sample.upload(catalog).await.unwrap(), claim);
    assert_eq!(newcomers(catalog).await, []);
    catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
    assert_eq!(newcomers(catalog).await, []);
}
