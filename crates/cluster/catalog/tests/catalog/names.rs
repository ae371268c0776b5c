//! Which claim a name means.

use contrail_catalog::{Catalog, Entry, LabelChange, UploadId};
use futures::future::join_all;

use crate::fixture::{Commands, Fixture, Sample, named, user};
use crate::races::Pause;

async fn holder(catalog: &Catalog, name: &str) -> UploadId {
    catalog.list().await.unwrap().iter().find(|claim| claim.label.name == name).unwrap().folder
}

/// Begins the upload of a run of Ada's, which started at this time.
async fn begin_at(catalog: &Catalog, started_unix_milliseconds: u64) -> UploadId {
    let started_unix_milliseconds = Some(started_unix_milliseconds);
    let label = LabelChange { started_unix_milliseconds, ..named("run") };
    catalog.begin(&user("ada"), &label, None).await.unwrap()
}

async fn sorted_list(catalog: &Catalog) -> Vec<Entry> {
    let mut claims = catalog.list().await.unwrap();
    claims.sort_by_key(|claim| claim.folder);
    claims
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_means_its_owners_newest_run_and_older_runs_keep_their_suffixes_through_a_rebuild() {
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog;
    for seed in 0..8 {
        let newest = Sample::new(seed).claim(catalog, "ada", "monday").await.unwrap();
        assert_eq!(holder(catalog, "monday").await, newest.folder);
    }
    let older = catalog.describe(Sample::new(5).id).await.unwrap();
    assert!(older.label.name.starts_with("monday~"));
    let again = Sample::new(5).claim(catalog, "ada", "monday").await.unwrap();
    assert_eq!((again.folder, &again.label.name), (older.folder, &older.label.name));
    Sample::new(8).claim(catalog, "ada", &older.label.name).await.unwrap();
    assert_eq!(holder(catalog, &older.label.name).await, older.folder);

    let claims = sorted_list(catalog).await;
    fixture.restore(Vec::new()).await;
    catalog.clean(0).await.unwrap();
    assert_eq!(sorted_list(catalog).await, claims);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_user_gets_a_name_only_once_its_holder_is_deleted() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let hers = Sample::new(1).claim(catalog, "ada", "monday").await.unwrap();
    Sample::new(2).claim(catalog, "bob", "monday").await.unwrap();
    assert_eq!(holder(catalog, "monday").await, hers.folder);
    catalog.delete_named(hers.length.id, None, &user("ada")).await.unwrap();
    assert_eq!(Sample::new(3).claim(catalog, "bob", "monday").await.unwrap().label.name, "monday");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_arrives_late_or_grows_on_takes_no_name_from_a_newer_run() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let lengths = Sample::lengths(0, 2);
    let older = lengths[0].send(catalog, begin_at(catalog, 2).await).await.unwrap().folder;
    let newest = lengths[0].send(catalog, begin_at(catalog, 3).await).await.unwrap().folder;
    Sample::new(1).send(catalog, begin_at(catalog, 1).await).await.unwrap();
    for length in &lengths[1..] {
        length.send(catalog, older).await.unwrap();
    }
    // A copy of one length, as is uploaded to mend a run.
    lengths[1].upload(catalog).await.unwrap();
    assert_eq!(holder(catalog, "run").await, newest);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_whose_clock_is_ahead_keeps_no_name_from_later_runs() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    Sample::new(1).send(catalog, begin_at(catalog, u64::MAX).await).await.unwrap();
    assert_eq!(Sample::new(2).upload(catalog).await.unwrap().label.name, "run");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_newest_of_runs_that_are_saved_at_once_has_the_name() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let mut runs = Vec::new();
    for started in 0..6 {
        runs.push((Sample::new(started), begin_at(catalog, started).await));
    }
    for saved in join_all(runs.iter().map(|(run, upload)| run.send(catalog, *upload))).await {
        saved.unwrap();
    }
    assert_eq!(holder(catalog, "run").await, runs[5].1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_passes_on_though_etcd_is_lost_at_any_step_of_that() {
    let (mut fixture, [old, new]) = (Fixture::with_one_member().await, [1, 2].map(Sample::new));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        old.upload(catalog).await.unwrap();
        let upload = new.stage(catalog).await;
        let lose = async {
            fixture.restore(Vec::new()).await;
            catalog.rebuild().await.unwrap();
        };
        _ = pause.interleave(new.finish(catalog, upload), lose).await;
        new.finish(catalog, upload).await.unwrap();
        assert_eq!(
            (holder(catalog, "run").await, catalog.list().await.unwrap().len()),
            (upload, 2)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_run_is_a_newcomer_until_it_saves_and_ends_only_when_it_is_known_to_be_over() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let times = async || {
        let newcomers = catalog.newcomers().await.unwrap().into_iter();
        let times = newcomers.map(|it| (it.started_unix_milliseconds, it.over_by));
        Vec::from_iter(std::collections::BTreeSet::from_iter(times))
    };
    catalog.begin(&user("ada"), &named("generated"), None).await.unwrap();
    let first = begin_at(catalog, 1).await;
    let [_unanswered, second] = [begin_at(catalog, 2).await, begin_at(catalog, 2).await];
    assert_eq!(times().await, [(1, None), (2, None)]);
    Sample::new(1).send(catalog, second).await.unwrap();
    assert_eq!(times().await, [(1, None)]);
    for time in [3, 4] {
        catalog.note_end(first, time).await.unwrap();
        assert_eq!(times().await, [(1, Some(3))]);
    }
}

#[test]
fn a_start_is_corrected_by_as_much_as_the_recorders_clock_is_wrong() {
    const HOUR: u64 = 3_600_000;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for sent in [now - 5 * HOUR, now, now + 5 * HOUR] {
        let started = contrail_catalog::Label::start_by_own_clock(sent - 2 * HOUR, sent);
        assert!((now - 2 * HOUR..now - HOUR).contains(&started));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_alone_tells_a_deleted_claim_from_an_abandoned_upload() {
    let (fixture, sample) = (Fixture::start().await, Sample::new(1));
    let catalog = &fixture.catalog;
    let (deleted, abandoned) = (sample.begin_run(catalog).await, sample.stage(catalog).await);
    catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
    catalog.clean(0).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert!(catalog.has_tombstone(abandoned).await.unwrap());
    assert!(!catalog.is_deleted_claim(abandoned).await.unwrap());
    assert!(catalog.is_deleted_claim(deleted).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_run_that_has_saved_nothing_outlasts_the_loss_of_etcd() {
    let fixture = Fixture::start().await;
    let live = LabelChange { started_unix_milliseconds: Some(1), ..named("shop") };
    let upload = fixture.catalog.begin(&user("ada"), &live, None).await.unwrap();
    fixture.restore(Vec::new()).await;
    fixture.catalog.rebuild().await.unwrap();
    let newcomers = fixture.catalog.newcomers().await.unwrap();
    assert_eq!(Vec::from_iter(newcomers.iter().map(|it| it.upload)), [upload]);
}
