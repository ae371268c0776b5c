//! The time for which a live run was idle stays saved when its recorder and then etcd are lost.

use contrail_catalog::UploadId;
use contrail_settings::Limits;
use futures::StreamExt;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::fixture::{Fixture, Sample, user};
use crate::trust::eventually;

/// Later than every event of a sample.
const IDLE_AT: u64 = 1_000_000;

/// Saves two lengths, and reports that the run is idle at the second.
async fn idle_run(Fixture { catalog, .. }: &Fixture, lengths: &[Sample]) -> UploadId {
    let upload = lengths[0].begin_run(catalog).await;
    let instructions = lengths[1].send(catalog, upload).await.unwrap().length.facts.instructions;
    let idleness = Some((instructions, IDLE_AT));
    catalog.note_heartbeat_with(upload, &user("ada"), None, idleness).await.unwrap();
    upload
}

async fn saved_until_after_rebuild(fixture: &Fixture, upload: UploadId) -> Option<u64> {
    fixture.restore(Vec::new()).await;
    fixture.catalog.rebuild().await.unwrap();
    fixture.catalog.entry(upload).await.unwrap().unwrap().saved_until
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_time_is_stored_with_a_runs_end_and_by_the_cleaner() {
    let (mut fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 2));
    for is_over in [true, false] {
        fixture.reset().await;
        let upload = idle_run(&fixture, &lengths).await;
        match is_over {
            true => fixture.catalog.note_end(upload, 2 * IDLE_AT).await.unwrap(),
            false => drop(fixture.catalog.clean(9).await.unwrap()),
        }
        assert_eq!(saved_until_after_rebuild(&fixture, upload).await, Some(IDLE_AT));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_time_is_stored_when_the_recorder_falls_silent() {
    let (fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 2));
    let upload = idle_run(&fixture, &lengths).await;
    let is_stored = async || {
        let labels = fixture.store.list(Some(&format!("labels/{upload}").into()));
        labels.any(async |object| object.unwrap().location.as_ref().contains("/idle-")).await
    };
    // The first round of cleaning comes only after minutes.
    tokio::select! {
        () = fixture.catalog.clone().keep_clean(Limits::default()) => unreachable!(),
        () = eventually(is_stored) => {}
    }
    assert_eq!(saved_until_after_rebuild(&fixture, upload).await, Some(IDLE_AT));
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_time_does_not_count_for_a_run_that_has_lost_the_length_at_which_it_was_idle() {
    let (fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 2));
    let upload = idle_run(&fixture, &lengths).await;
    fixture.catalog.note_end(upload, 2 * IDLE_AT).await.unwrap();
    let growing = format!("recordings/{upload}/growing");
    for manifest in fixture.store.list(Some(&(&*growing).into())).collect::<Vec<_>>().await {
        fixture.store.delete(&manifest.unwrap().location).await.unwrap();
    }
    let count = lengths[0].parsed().facts().instructions.0;
    let earlier = format!("{growing}/{count:020}-{}", lengths[0].id).into();
    fixture.store.put(&earlier, lengths[0].manifest.clone().into()).await.unwrap();
    assert!(saved_until_after_rebuild(&fixture, upload).await < Some(IDLE_AT));
}
