//! A removal that is held up at each of its steps, while etcd is rolled back to before it and the
//! folder gets a new acknowledgement.

use contrail_catalog::{Choice, Error};
use contrail_testkit::open_bug;
use tokio::runtime::Runtime;

use crate::fixture::{Fixture, Sample, hold, user};
use crate::races::Pause;
use crate::rollback::{expire, try_to_expire};

async fn assert_lasts(fixture: &Fixture, sample: &Sample) {
    fixture.catalog.clean(9).await.unwrap();
    fixture.restore(Vec::new()).await;
    fixture.catalog.clean(9).await.unwrap();
    sample.assert_whole(&fixture.catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_takes_no_claim_that_was_held_meanwhile() {
    let (mut fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let claim = Choice::exactly(&sample.upload(catalog).await.unwrap());
        let backup = fixture.back_up().await;
        let keep = async {
            fixture.restore(backup).await;
            catalog.change_label(sample.id, claim.clone(), &ada, &hold(true)).await
        };
        let (deleted, held) =
            pause.interleave(catalog.delete(sample.id, claim.clone(), &ada), keep).await;
        if held.is_ok() {
            assert_lasts(&fixture, &sample).await;
            deleted.unwrap_err();
        } else {
            catalog.clean(9).await.unwrap();
            assert_eq!(catalog.list().await.unwrap(), []);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expiry_takes_no_run_that_grew_meanwhile() {
    let (mut fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 2));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = lengths[0].stage(catalog).await;
        lengths[0].finish(catalog, upload).await.unwrap();
        lengths[1].send_chunks(catalog, upload).await;
        expire(catalog).await;
        let backup = fixture.back_up().await;
        let grow = async {
            fixture.restore(backup).await;
            lengths[1].finish(catalog, upload).await
        };
        if pause.interleave(try_to_expire(catalog), grow).await.1.is_ok() {
            assert_lasts(&fixture, &lengths[1]).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cleaner_takes_no_upload_that_was_saved_meanwhile() {
    let (mut fixture, sample) = (Fixture::start().await, Sample::new(1));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = sample.stage(catalog).await;
        let backup = fixture.back_up().await;
        let save = async {
            fixture.restore(backup).await;
            sample.finish(catalog, upload).await
        };
        if pause.interleave(catalog.clean(0), save).await.1.is_ok() {
            assert_lasts(&fixture, &sample).await;
        }
    }
}

/// Gives the catalog as it is once `removal` has changed etcd, and nothing in the store. To restore
/// that is to have the change arrive late, at an etcd that has forgotten all that came between.
async fn doomed_by(fixture: &Fixture, removal: impl Future) -> Vec<contrail_etcd::KeyValue> {
    let before = fixture.back_up().await;
    *fixture.store.unwritable.lock().unwrap() = Some("labels/");
    removal.await;
    *fixture.store.unwritable.lock().unwrap() = None;
    let doomed = fixture.back_up().await;
    fixture.restore(before).await;
    doomed
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_etcd_dooms_having_lost_its_hold_comes_back() {
    let (fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    let catalog = &fixture.catalog;
    sample.upload(catalog).await.unwrap();
    let doomed = doomed_by(&fixture, catalog.delete(sample.id, None, &ada)).await;
    let held = catalog.change_label(sample.id, None, &ada, &hold(true)).await.unwrap();
    fixture.restore(doomed).await;
    catalog.clean(9).await.unwrap();
    assert_eq!(catalog.list().await.unwrap(), [held]);
    assert!(matches!(catalog.delete(sample.id, None, &ada).await, Err(Error::Held(_))));
    assert_lasts(&fixture, &sample).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_etcd_dooms_having_lost_its_acknowledgement_comes_back() {
    let (fixture, sample) = (Fixture::start().await, Sample::new(1));
    let catalog = &fixture.catalog;
    let upload = sample.stage(catalog).await;
    let doomed = doomed_by(&fixture, catalog.clean(0)).await;
    sample.finish(catalog, upload).await.unwrap();
    fixture.restore(doomed).await;
    assert_lasts(&fixture, &sample).await;
}

#[test]
fn a_run_that_etcd_expires_having_lost_its_newest_length_comes_back() {
    let test = async {
        let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 2));
        let catalog = &fixture.catalog;
        let upload = lengths[0].stage(catalog).await;
        lengths[0].finish(catalog, upload).await.unwrap();
        expire(catalog).await;
        let doomed = doomed_by(&fixture, try_to_expire(catalog)).await;
        lengths[1].send(catalog, upload).await.unwrap();
        fixture.restore(doomed).await;
        catalog.clean(9).await.unwrap();
        assert_eq!(catalog.list().await.unwrap().len(), 1, "the run is gone");
    };
    open_bug("L41", "the run is gone", || Runtime::new().unwrap().block_on(test));
}
