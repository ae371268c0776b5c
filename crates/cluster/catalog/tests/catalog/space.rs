//! A store that fills up, with its reports written by the test.

use std::time::{Duration, Instant};

use contrail_catalog::{Catalog, Error, UploadId, exists, pin, unpin};
use contrail_etcd::{MEMBERS_PREFIX, Txn, TxnOp};
use contrail_recording::ChunkHash;
use contrail_settings::{Durability, SPACE_REPORTS_PREFIX, SpaceReport};
use contrail_store::is_full;
use futures::TryStreamExt;
use futures::future::maybe_done;
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, named, user};
use crate::races::take_step;

const SIZE_BYTES: u64 = 100 << 20;

pub(crate) async fn report(fixture: &Fixture, percent: u64) {
    let report = SpaceReport { size_bytes: SIZE_BYTES, used_bytes: percent << 20, copies: 1 };
    let key = format!("{SPACE_REPORTS_PREFIX}storage-0");
    let put = TxnOp::put(key, serde_json::to_vec(&report).unwrap(), None);
    fixture.etcd.txn(Txn::new().and_then([put])).await.unwrap();
    while fixture.catalog.space().await.map(|space| space.used_ratio) != Some(report.used_ratio()) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filling_store_refuses_writes_in_order_and_never_a_deletion() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    // An unfinished upload makes Eve a large user.
    let hoard = catalog.begin(&user("eve"), &named("hoard"), None).await.unwrap();
    for filler in 0..2 {
        let chunk = vec![filler; 6 << 20];
        catalog.put_chunk(hoard, &user("eve"), ChunkHash::of(&chunk), chunk.into()).await.unwrap();
    }
    let (derived, answers) = (catalog.derived_store(&sample.id), catalog.answer_store());
    let refuses = |outcome: object_store::Result<_>| outcome.is_err_and(|error| is_full(&error));
    let refuses_upload =
        async |owner| matches!(sample.claim(catalog, owner, owner).await, Err(Error::Full(_)));
    for (step, percent) in [69, 70, 75, 80, 85, 89].into_iter().enumerate() {
        report(&fixture, percent).await;
        let refused = [
            refuses(derived.put(&"block".into(), "x".into()).await),
            refuses_upload("eve").await,
            refuses(answers.put(&"large".into(), vec![0; 100_000].into()).await),
            refuses_upload("bob").await,
            refuses(answers.put(&"small".into(), "x".into()).await),
        ];
        assert_eq!(refused, std::array::from_fn(|kind| kind < step), "at {percent}%");
        derived.delete(&"block".into()).await.unwrap();
    }
    catalog.delete_named(sample.id, None, &user("bob")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_oldest_derived_objects_make_room_and_uploads_wait_for_it() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    sample.upload(catalog).await.unwrap();
    let derived = catalog.derived_store(&sample.id);
    for name in ["e", "d", "a", "c", "b"] {
        derived.put(&name.into(), vec![0; 8 << 20].into()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    report(&fixture, 86).await;
    assert!(matches!(Sample::new(2).claim(catalog, "bob", "new").await, Err(Error::Reclaiming)));
    let left = derived.list(None).map_ok(|object| object.location.to_string());
    assert_eq!(left.try_collect::<Vec<_>>().await.unwrap(), ["b", "c"]);
    report(&fixture, 62).await;
    Sample::new(2).claim(catalog, "bob", "new").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn tiny_chunks_make_a_large_user_by_what_they_take_of_the_store() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    let hoard = catalog.begin(&user("eve"), &named("hoard"), None).await.unwrap();
    fixture.add_tiny_chunks(hoard, 3000).await;
    report(&fixture, 75).await;
    assert!(matches!(sample.claim(catalog, "eve", "more").await, Err(Error::Full(_))));
    sample.claim(catalog, "bob", "run").await.unwrap();
}

/// A deletion is refused under its sender's query, but one can begin on an earlier length meanwhile.
#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_run_counts_for_its_owner_while_a_query_of_their_own_keeps_it() {
    let fixture = Fixture::start().await;
    let (catalog, run, sample) = (&fixture.catalog, Sample::lengths(0, 2), Sample::new(1));
    let apply =
        async |change: TxnOp| fixture.etcd.txn(Txn::new().and_then([change])).await.unwrap();
    let upload = run[0].begin_run(catalog).await;
    run[1].send(catalog, upload).await.unwrap();
    fixture.add_tiny_chunks(upload, 3000).await;
    let ada = user("ada");
    let mut deletion = Box::pin(maybe_done(catalog.delete_named(run[1].id, None, &ada)));
    while !catalog.list().await.unwrap().is_empty() {
        take_step(&mut deletion).await;
    }
    assert!(fixture.etcd.txn(Txn::new().when([exists(run[0].id)])).await.unwrap().succeeded());
    apply(pin(run[0].id, "q", "ada")).await;
    apply(pin(run[0].id, "r", "eve")).await;
    deletion.await;
    report(&fixture, 75).await;
    assert!(matches!(sample.claim(catalog, "ada", "more").await, Err(Error::Full(_))));

    // Another user's query cannot keep her from uploading.
    apply(unpin(run[0].id, "q")).await;
    while let Err(error) = sample.claim(catalog, "ada", "more").await {
        assert!(matches!(error, Error::Full(_)), "{error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_eviction_holds_only_so_many_names_and_takes_the_oldest() {
    const OBJECTS: usize = 40_000;
    let fixture = Fixture::start().await;
    let derived = fixture.catalog.derived_store(&Sample::new(1).id);
    // The oldest is listed last, and the newest first.
    for numbers in [OBJECTS - 1..OBJECTS, 1..OBJECTS - 1, 0..1] {
        for number in numbers {
            derived.put(&format!("{number:05}").into(), "x".into()).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    report(&fixture, 80).await;
    fixture.catalog.answer_store().put(&"small".into(), "x".into()).await.unwrap();
    let left = derived.list(None).map_ok(|object| object.location.to_string());
    let left: Vec<String> = left.try_collect().await.unwrap();
    assert!((OBJECTS / 2..OBJECTS).contains(&left.len()), "{} are left", left.len());
    assert!(left[0] == "00000" && !left.contains(&(OBJECTS - 1).to_string()));
}

/// Were all 64 to write two such objects before the next report, they would fill the store.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_among_many_writes_only_its_part_of_the_room_before_the_reports_show_it() {
    let fixture = Fixture::start().await;
    let join = |node| TxnOp::put(format!("{MEMBERS_PREFIX}{node}"), "", None);
    fixture.etcd.txn(Txn::new().and_then(Vec::from_iter((0..64).map(join)))).await.unwrap();
    report(&fixture, 50).await;
    let (answers, began) = (fixture.catalog.answer_store(), Instant::now());
    for name in ["first", "second"] {
        answers.put(&name.into(), vec![0; 500_000].into()).await.unwrap();
    }
    assert!(began.elapsed() >= Duration::from_secs(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_store_is_no_emptier_for_reports_that_are_missing() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    let report = async |daemons: u64, percent: u64| {
        let report = SpaceReport { size_bytes: SIZE_BYTES, used_bytes: percent << 20, copies: 4 };
        let change = |daemon| match format!("{SPACE_REPORTS_PREFIX}storage-{daemon}") {
            key if daemon < daemons => TxnOp::put(key, serde_json::to_vec(&report).unwrap(), None),
            key => TxnOp::delete(key, None),
        };
        etcd.txn(Txn::new().and_then(Vec::from_iter((0..6).map(change)))).await.unwrap();
    };
    let has_capacity_of = async |daemons: u64| {
        while catalog.space().await.map(|it| it.capacity_bytes) != Some(daemons * SIZE_BYTES / 4) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let upload = async || Sample::new(1).claim(catalog, "ada", "run").await;
    report(6, 72).await;
    has_capacity_of(5).await;
    report(4, 72).await;
    has_capacity_of(4).await;
    assert!(matches!(upload().await, Err(Error::Full(_))));

    report(4, 50).await;
    while upload().await.is_err() {}
    report(0, 0).await;
    let began = Instant::now();
    while !matches!(upload().await, Err(Error::NotDurable(_))) {
        assert!(began.elapsed() < Duration::from_secs(300), "uploads go on with no report");
    }
}

/// Eve's upload of `sample`, which holds 12% of a store that is 76% full.
async fn large_upload(fixture: &Fixture, sample: &Sample) -> UploadId {
    let (catalog, eve) = (&fixture.catalog, user("eve"));
    let upload = catalog.begin(&eve, &named("large"), Some(sample.id)).await.unwrap();
    for chunk in [vec![0; 6 << 20], vec![1; 6 << 20]] {
        catalog.put_chunk(upload, &eve, ChunkHash::of(&chunk), chunk.into()).await.unwrap();
    }
    report(fixture, 76).await;
    upload
}

async fn check_is_refused(fixture: &Fixture, upload: UploadId) {
    let outcome =
        fixture.catalog.put_chunk(upload, &user("eve"), ChunkHash::of(b""), "".into()).await;
    assert!(matches!(outcome, Err(Error::Full(_))));
}

async fn check_keeps_nobody_out_and_resumes(fixture: &Fixture, sample: &Sample) {
    let (catalog, other, began) = (&fixture.catalog, Sample::new(2), Instant::now());
    let derived = catalog.derived_store(&other.id);
    while derived.put(&"block".into(), "x".into()).await.is_err() {
        assert!(began.elapsed() < Duration::from_secs(120), "it keeps a graph out");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    other.claim(catalog, "eve", "small").await.unwrap();
    catalog.clean(9).await.unwrap();
    derived.head(&"block".into()).await.unwrap();
    report(fixture, 79).await;
    assert!(is_full(&derived.put(&"block".into(), "x".into()).await.unwrap_err()));
    report(fixture, 86).await;
    other.claim(catalog, "bob", "run").await.unwrap_err();

    let rerun = catalog.begin(&user("eve"), &named("large"), Some(sample.id)).await.unwrap();
    assert_eq!(catalog.received(rerun, &user("eve")).await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_upload_that_is_refused_halfway_keeps_nobody_out_and_resumes() {
    let (fixture, sample) = (Fixture::start().await, Sample::new(1));
    let upload = large_upload(&fixture, &sample).await;
    check_is_refused(&fixture, upload).await;
    // By then the node has seen that it has stopped.
    tokio::time::sleep(Duration::from_secs(1)).await;
    check_is_refused(&fixture, upload).await;
    check_keeps_nobody_out_and_resumes(&fixture, &sample).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_upload_keeps_nobody_out_after_a_whole_round_and_resumes() {
    let (fixture, sample) = (Fixture::start().await, Sample::new(1));
    large_upload(&fixture, &sample).await;
    let derived = fixture.catalog.derived_store(&sample.id);
    for _ in 0..2 {
        derived.put(&"block".into(), "x".into()).await.unwrap_err();
        fixture.catalog.clean(9).await.unwrap();
    }
    check_keeps_nobody_out_and_resumes(&fixture, &sample).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_while_reports_are_missing_admits_nothing_to_a_full_store() {
    let fixture = Fixture::start().await;
    report(&fixture, 86).await;
    let lose = TxnOp::delete(format!("{SPACE_REPORTS_PREFIX}storage-0"), None);
    let new_node =
        || Catalog::new(fixture.etcd.clone(), fixture.store.clone(), Durability::Vouched);
    fixture.etcd.txn(Txn::new().and_then([lose])).await.unwrap();
    let outcome = Sample::new(1).claim(&new_node(), "ada", "run").await;
    assert!(matches!(outcome, Err(Error::NotDurable(_))), "a full store has taken an upload");
}
