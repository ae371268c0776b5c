//! A recovery ends without a claim that it cannot enter, and nothing passes for whole without that.

use bytes::Bytes;
use contrail_catalog::{Catalog, Error, LabelChange, UploadId};
use contrail_etcd::{Txn, TxnOp};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde_json::Value;

use crate::fixture::{Commands, Fixture, Sample, named, user};
use crate::trust::{assert_rebuilding, believed_list, eventually, new_node, run};

const JOB_KEY: &str = "/contrail/catalog/rebuild";

async fn newcomers(catalog: &Catalog) -> Vec<(UploadId, bool)> {
    let newcomers = catalog.newcomers().await.unwrap();
    Vec::from_iter(newcomers.iter().map(|it| (it.upload, it.stands_for_others)))
}

/// The store has all that it had `before`, and nothing else but the notice of the dismissal.
pub(crate) async fn assert_only_dismissed(
    fixture: &Fixture,
    upload: UploadId,
    before: &[(Path, Bytes)],
) {
    let mut contents = fixture.contents().await;
    contents.retain(|(path, _)| path.as_ref() != format!("labels/{upload}/dismissed"));
    assert_eq!(contents, before);
}

/// The first save of a live run whose name is `run`.
async fn save_live(catalog: &Catalog, length: &Sample) -> UploadId {
    let live = LabelChange { started_unix_milliseconds: Some(1), ..named("run") };
    let upload = catalog.begin(&user("ada"), &live, None).await.unwrap();
    length.send(catalog, upload).await.unwrap().folder
}

/// Who is awaited once etcd has been lost and rebuilt.
async fn newcomers_after_recovery(fixture: &Fixture) -> Vec<(UploadId, bool)> {
    fixture.restore(Vec::new()).await;
    let node = new_node(fixture);
    believed_list(&node).await;
    newcomers(&node).await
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
    assert_only_dismissed(&fixture, upload, &rest).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_label_cannot_be_read_is_awaited_by_everyone_and_keeps_its_name() {
    let fixture = Fixture::with_one_member().await;
    let upload = save_live(&fixture.catalog, &Sample::lengths(0, 1)[0]).await;
    let claim = fixture.catalog.entry(upload).await.unwrap().unwrap();
    let label = format!("labels/{upload}/{:020}", claim.label.version);
    *fixture.store.failing.lock().unwrap() = Some(label);
    fixture.restore(Vec::new()).await;
    let node = &new_node(&fixture);
    assert_rebuilding(node).await;
    end_patience(&fixture, upload).await;
    let _running = run(node);
    eventually(async || node.check_etcd_now().await.is_ok()).await;

    let awaited = newcomers(node).await;
    let bobs = Sample::new(2).claim(node, "bob", "run").await.unwrap();
    assert_eq!((awaited, bobs.label.name == "run"), (vec![(upload, true)], false));
    *fixture.store.failing.lock().unwrap() = None;
    eventually(async || node.check_all_entered().await.is_ok()).await;
    assert_eq!(node.entry(upload).await.unwrap().unwrap().label, claim.label);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dismissal_outlasts_a_recovery_and_ends_with_the_repair() {
    let (fixture, length) = (Fixture::with_one_member().await, Sample::lengths(0, 1).remove(0));
    let catalog = &fixture.catalog;
    let upload = save_live(catalog, &length).await;
    let chunk = length.first_chunk_in(upload);
    let sound = fixture.store.get(&chunk).await.unwrap().bytes().await.unwrap();
    fixture.store.delete(&chunk).await.unwrap();
    assert_eq!(newcomers_after_recovery(&fixture).await, [(upload, false)]);
    catalog.dismiss(upload, &user("ada")).await.unwrap();
    catalog.clean(0).await.unwrap();
    assert_eq!(newcomers_after_recovery(&fixture).await, []);

    fixture.store.put(&chunk, sound.into()).await.unwrap();
    assert_eq!(catalog.clean(0).await.unwrap().restored.len(), 1);
    fixture.store.delete(&chunk).await.unwrap();
    assert_eq!(newcomers_after_recovery(&fixture).await, [(upload, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_of_which_only_the_label_is_left_is_named_and_awaited() {
    let fixture = Fixture::with_one_member().await;
    let upload = Sample::new(1).upload(&fixture.catalog).await.unwrap().folder;
    for (path, _) in fixture.contents().await {
        if path.as_ref().starts_with("recordings/") {
            fixture.store.delete(&path).await.unwrap();
        }
    }
    let rest = fixture.contents().await;
    assert_eq!(newcomers_after_recovery(&fixture).await, [(upload, false)]);
    let [problem] = fixture.catalog.clean(0).await.unwrap().problems.try_into().unwrap();
    assert!(problem.contains(&upload.to_string()), "{problem}");
    assert_eq!(fixture.contents().await, rest);
}
