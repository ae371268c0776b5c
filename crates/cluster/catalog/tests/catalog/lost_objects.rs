//! A store that has lost or damaged one object of a folder's metadata. That is never taken for an object
//! that was not written: it is reported, it closes access, and nothing is deleted because of it.

use contrail_catalog::{Entry, LabelChange};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::fixture::{Commands, Fixture, Sample, hold, named, user};

async fn paths_under(fixture: &Fixture, prefix: String) -> Vec<Path> {
    let objects = fixture.store.list(Some(&prefix.into()));
    objects.map_ok(|object| object.location).try_collect().await.unwrap()
}

/// One round of the most impatient cleaner must name the claim, and nothing else.
async fn assert_reported(fixture: &Fixture, claim: &Entry) {
    let problems = fixture.catalog.clean(0).await.unwrap().problems;
    let is_named = matches!(&problems[..], [only] if only.contains(&claim.folder.to_string()));
    assert!(is_named, "{problems:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_whose_manifest_is_lost_is_named_and_kept() {
    let (mut fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    for is_held in [true, false] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let mut claim = sample.upload(catalog).await.unwrap();
        if is_held {
            claim = catalog.relabel_named(sample.id, None, &user("ada"), &hold(true)).await.unwrap();
        }
        let manifest = format!("recordings/{}/manifest", claim.folder).into();
        fixture.store.delete(&manifest).await.unwrap();
        let rest = fixture.contents().await;

        fixture.restore(Vec::new()).await;
        for _ in 0..2 {
            assert_reported(&fixture, &claim).await;
            assert_eq!(fixture.contents().await, rest);
        }
        fixture.store.put(&manifest, sample.manifest.clone().into()).await.unwrap();
        assert_eq!(catalog.clean(0).await.unwrap().restored, [claim]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_run_whose_manifest_is_lost_is_kept_even_if_it_is_dismissed() {
    let (fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 2));
    let (catalog, ada) = (&fixture.catalog, user("ada"));
    let live = LabelChange { started_unix_milliseconds: Some(1), ..named("shop") };
    let upload = catalog.begin(&ada, &live, None).await.unwrap();
    let claim = lengths[0].send(catalog, upload).await.unwrap();
    for manifest in paths_under(&fixture, format!("recordings/{upload}/growing")).await {
        fixture.store.delete(&manifest).await.unwrap();
    }
    let rest = fixture.contents().await;

    fixture.restore(Vec::new()).await;
    assert_reported(&fixture, &claim).await;
    catalog.dismiss(upload, &ada).await.unwrap();
    assert!(catalog.newcomers().await.unwrap().is_empty());
    assert_reported(&fixture, &claim).await;
    assert_eq!(fixture.contents().await, rest);
    // Its recorder's next save brings it back.
    assert_eq!(lengths[1].send(catalog, upload).await.unwrap().label, claim.label);
}
