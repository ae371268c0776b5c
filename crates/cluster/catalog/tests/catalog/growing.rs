//! Runs that are saved again and again, and labels, holds and retention.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_catalog::{Catalog, ClaimVersion, Error, LabelChange, UploadId, exists, pin, unpin};
use contrail_etcd::{Txn, TxnOp};

use crate::fixture::{Commands, Fixture, Sample, named, user};

async fn begin(catalog: &Catalog) -> UploadId {
    catalog.begin(&user("ada"), &named("run"), None).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_acknowledged_length_reads_back_even_after_the_loss_of_the_catalog() {
    read_back_after_each_loss_of_the_catalog(&Sample::lengths(0, 5)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lengths_saved_between_checkpoints_read_back_after_the_loss_of_the_catalog() {
    read_back_after_each_loss_of_the_catalog(&Sample::lengths_with_tails(&[1, 2, 3, 4])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_is_continued_only_by_its_own_run_and_is_deleted_with_it() {
    let fixture = Fixture::start().await;
    let [lengths, others] =
        [[1, 2, 3], [1, 9, 3]].map(|fillers| Sample::lengths_with_tails(&fillers));
    let (catalog, upload) = (&fixture.catalog, begin(&fixture.catalog).await);
    lengths[2].send(catalog, upload).await.unwrap();
    for wrong in [&lengths[1], &others[3], &others[4]] {
        assert!(matches!(wrong.send(catalog, upload).await, Err(Error::NoContinuation { .. })));
    }
    lengths[4].send(catalog, upload).await.unwrap();
    let run_of = async |length: &Sample| catalog.lineage(length.id).await.unwrap().unwrap().run;
    assert_eq!(run_of(&lengths[2]).await, run_of(&lengths[4]).await);

    lengths[4].upload(catalog).await.unwrap();
    lengths[2].assert_whole(catalog).await;
    catalog.delete_named(lengths[4].id, None, &user("ada")).await.unwrap();
    catalog.clean(9).await.unwrap();
    assert_eq!(fixture.objects().await, []);
}

async fn read_back_after_each_loss_of_the_catalog(lengths: &[Sample]) {
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog;
    let (upload, mut backup) = (begin(catalog).await, Vec::new());
    for (place, length) in lengths.iter().enumerate() {
        let older = std::mem::replace(&mut backup, fixture.back_up().await);
        let entry = length.send(catalog, upload).await.unwrap();
        assert_eq!(entry.length.id, length.id);
        for backup in [None, Some(older), Some(Vec::new())] {
            if let Some(backup) = backup {
                fixture.restore(backup).await;
            }
            assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
            assert_eq!(catalog.list().await.unwrap(), std::slice::from_ref(&entry));
            for earlier in &lengths[..=place] {
                earlier.assert_whole(catalog).await;
                // A late repeat changes nothing.
                assert_eq!(earlier.finish(catalog, upload).await.unwrap().length.id, earlier.id);
            }
        }
        let objects = fixture.objects().await;
        let manifests = objects.iter().filter(|path| {
            path.as_ref().contains("/growing/") || path.as_ref().ends_with("manifest")
        });
        assert_eq!(manifests.count(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_grows_only_by_whole_continuations_from_its_owner() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (lengths, others) = (Sample::lengths(0, 3), Sample::lengths(1, 3));
    let upload = begin(catalog).await;
    lengths[1].send(catalog, upload).await.unwrap();
    for wrong in [&lengths[0], &others[2], &others[3]] {
        assert!(matches!(wrong.send(catalog, upload).await, Err(Error::NoContinuation { .. })));
    }
    assert!(matches!(lengths[2].finish(catalog, upload).await, Err(Error::Incomplete { .. })));
    lengths[2].send_chunks(catalog, upload).await;
    let intruder = catalog.finish(upload, &user("eve"), lengths[2].manifest.clone()).await;
    assert!(matches!(intruder, Err(Error::NotOwner(_))));
    lengths[3].send(catalog, upload).await.unwrap();
    lengths[1].assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lengths_are_kin_only_if_the_catalog_saw_one_continue_the_other() {
    let fixture = Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 7));
    let (upload, mut lineages) = (begin(catalog).await, Vec::new());
    for length in &lengths[..6] {
        length.send(catalog, upload).await.unwrap();
        lineages.push(catalog.lineage(length.id).await.unwrap().unwrap());
    }
    assert!(lineages.iter().all(|lineage| lineage.run == lineages[0].run));

    // Whoever has a copy can go on from it, but not in the same run.
    let copy = begin(catalog).await;
    for length in &lengths[5..7] {
        length.send(catalog, copy).await.unwrap();
    }
    assert_eq!(catalog.lineage(lengths[5].id).await.unwrap(), Some(lineages[5]));
    assert_ne!(catalog.lineage(lengths[6].id).await.unwrap().unwrap().run, lineages[5].run);

    fixture.restore(Vec::new()).await;
    catalog.clean(0).await.unwrap();
    assert_eq!(catalog.lineage(lengths[3].id).await.unwrap(), None);
    lengths[7].send(catalog, upload).await.unwrap();
    let last = catalog.lineage(lengths[7].id).await.unwrap().unwrap();
    assert_ne!(last.run, lineages[0].run);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_deleted_with_all_its_lengths_but_not_under_a_query_on_any() {
    let fixture = Fixture::start().await;
    let (catalog, lengths, ada) = (&fixture.catalog, Sample::lengths(0, 70), user("ada"));
    let upload = begin(catalog).await;
    for length in &lengths[..69] {
        length.send(catalog, upload).await.unwrap();
    }
    lengths[1].claim(catalog, "bob", "copy").await.unwrap();
    let apply =
        async |change: TxnOp| fixture.etcd.txn(Txn::new().and_then([change])).await.unwrap();
    apply(pin(lengths[0].id, "q", "ada")).await;
    assert!(matches!(
        catalog.delete_named(lengths[68].id, None, &ada).await,
        Err(Error::InUse { .. })
    ));
    apply(unpin(lengths[0].id, "q")).await;
    apply(pin(lengths[1].id, "bob's", "bob")).await;

    catalog.delete_named(lengths[5].id, None, &ada).await.unwrap();
    for (place, length) in lengths.iter().enumerate() {
        let is_there = fixture.etcd.txn(Txn::new().when([exists(length.id)])).await.unwrap();
        assert_eq!(is_there.succeeded(), place == 1, "length {place}");
    }
    assert!(matches!(lengths[69].finish(catalog, upload).await, Err(Error::UnknownUpload(_))));
    catalog.clean(9).await.unwrap();
    lengths[1].assert_whole(catalog).await;
    assert_eq!(fixture.objects().await.len(), lengths[1].chunks.len() + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_label_outlasts_the_catalog() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let claim = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
    Sample::new(2).claim(catalog, "bob", "taken").await.unwrap();
    let backup = fixture.back_up().await;
    let change =
        async |who, change| catalog.change_label(sample.id, claim, &user(who), &change).await;
    assert!(matches!(change("eve", named("mine")).await, Err(Error::NotOwner(_))));
    assert!(matches!(change("ada", named("taken")).await, Err(Error::NameTaken(_))));
    assert!(matches!(change("ada", named("\x1b[2J")).await, Err(Error::BadLabel(_))));

    let tags = [("host".into(), Some("routing-7".into()))].into();
    let wanted = LabelChange { tags, is_held: Some(true), ..named("incident") };
    let entry = change("ada", wanted.clone()).await.unwrap();
    assert_eq!((&entry.label.name[..], &entry.label.tags["host"][..]), ("incident", "routing-7"));
    assert_eq!(change("ada", wanted).await.unwrap(), entry);
    for backup in [backup, Vec::new()] {
        fixture.restore(backup).await;
        catalog.clean(0).await.unwrap();
        assert_eq!(catalog.describe(sample.id).await.unwrap(), entry);
        assert!(matches!(catalog.delete_named(sample.id, None, &ada).await, Err(Error::Held(_))));
    }
    assert_eq!(Sample::new(3).claim(catalog, "bob", "run").await.unwrap().label.name, "run");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_expires_unless_it_is_held_in_use_or_growing_and_not_by_a_jump_of_the_clock() {
    const STEP: Duration = Duration::from_millis(10);
    let fixture = Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 8));
    let [old, held, queried] = [1, 2, 3].map(Sample::new);
    for (sample, name) in [(&old, "old"), (&held, "held"), (&queried, "queried")] {
        sample.claim(catalog, "ada", name).await.unwrap();
    }
    let hold = LabelChange { is_held: Some(true), ..LabelChange::default() };
    catalog.relabel_named(held.id, None, &user("ada"), &hold).await.unwrap();
    fixture.etcd.txn(Txn::new().and_then([pin(queried.id, "q", "ada")])).await.unwrap();
    let upload = begin(catalog).await;

    // Far more than the retention passes on the host's clock before each round.
    for (round, length) in lengths[..8].iter().enumerate() {
        length.send(catalog, upload).await.unwrap();
        tokio::time::sleep(10 * STEP).await;
        catalog.expire(3 * STEP, STEP, &BTreeSet::new()).await.unwrap();
        let names =
            Vec::from_iter(catalog.list().await.unwrap().into_iter().map(|it| it.label.name));
        let expected = &["old", "held", "queried", "run"][usize::from(round >= 3)..];
        assert_eq!(names, expected, "after round {round}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_expires_under_a_pin_that_names_no_user_and_its_bytes_stay_for_that() {
    let fixture = Fixture::start().await;
    let (Fixture { catalog, etcd, .. }, sample) = (&fixture, Sample::new(1));
    sample.upload(catalog).await.unwrap();
    for (change, stays) in [(pin(sample.id, "flow", ""), true), (unpin(sample.id, "flow"), false)] {
        etcd.txn(Txn::new().and_then([change])).await.unwrap();
        for _ in 0..2 {
            catalog.expire(Duration::ZERO, Duration::ZERO, &BTreeSet::new()).await.unwrap();
            catalog.clean(0).await.unwrap();
        }
        assert_eq!(catalog.list().await.unwrap(), []);
        assert_eq!(catalog.is_readable_for_queries(sample.id).await.unwrap(), stays);
        assert_eq!(fixture.objects().await.is_empty(), !stays);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_end_that_lacks_a_chunk_leaves_the_run_open_for_its_sound_part() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let spooled = LabelChange { started_unix_milliseconds: Some(1), ..named("run") };
    let upload = catalog.begin(&user("ada"), &spooled, None).await.unwrap();
    let lengths = Sample::lengths(0, 3);
    for part in &lengths[..2] {
        assert!(matches!(lengths[3].finish(catalog, upload).await, Err(Error::Incomplete { .. })));
        part.send(catalog, upload).await.unwrap();
    }
    lengths[3].send(catalog, upload).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_uploads_of_recorders_that_were_killed_at_once_make_way_for_later_ones() {
    let Fixture { catalog, .. } = &Fixture::with_one_member().await;
    let start_at = async |time| {
        let spooled = LabelChange { started_unix_milliseconds: Some(time), ..named("run") };
        catalog.begin(&user("ada"), &spooled, None).await
    };
    let unfinished = Sample::new(1).stage(catalog).await;
    for time in 1..=256 {
        start_at(time).await.unwrap();
    }
    // Or recorders that are alive would push each other out for ever.
    assert!(matches!(start_at(1).await, Err(Error::TooManyUploads(_))));
    Sample::new(2).upload(catalog).await.unwrap();
    Sample::new(1).finish(catalog, unfinished).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_names_one_upload_until_that_is_abandoned_and_none_once_it_is_deleted() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let begin =
        async |who, key| catalog.begin_once(&user(who), &named("run"), None, Some(key)).await;
    let (sample, upload) = (Sample::new(1), begin("ada", "key").await.unwrap());
    sample.send(catalog, upload).await.unwrap();
    assert_eq!(begin("ada", "key").await.unwrap(), upload);
    catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
    let abandoned = begin("eve", "key").await.unwrap();
    catalog.clean(0).await.unwrap();
    assert!(matches!(begin("ada", "key").await, Err(Error::UnknownUpload(_))));
    assert_ne!(begin("eve", "key").await.unwrap(), abandoned);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_keeps_its_own_run_from_expiring_and_only_while_that_can_grow() {
    const STEP: Duration = Duration::from_millis(10);
    let Fixture { catalog, .. } = &Fixture::start().await;
    for (name, length) in ["alive", "dead", "ended"].into_iter().zip(Sample::lengths(0, 2)) {
        let upload = catalog.begin_once(&user("ada"), &named(name), None, Some(name)).await;
        length.send(catalog, upload.unwrap()).await.unwrap();
    }
    for _ in 0..5 {
        for (user, key) in [("ada", "alive"), ("eve", "dead"), ("ada", "ended")] {
            catalog.keep_alive(user, key);
        }
        catalog.renew_kept_alive().await.unwrap();
        tokio::time::sleep(STEP).await;
        catalog.expire(3 * STEP, STEP, &BTreeSet::new()).await.unwrap();
    }
    let names = catalog.list().await.unwrap().into_iter().map(|it| it.label.name);
    assert_eq!(Vec::from_iter(names), ["alive"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_takes_a_live_runs_name_only_if_its_own_run_began_later() {
    const HOUR: u64 = 3_600_000_000_000;
    let Fixture { catalog, .. } = &Fixture::start().await;
    let began = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64 - 2 * HOUR;
    let spooled =
        LabelChange { started_unix_milliseconds: Some(began / 1_000_000), ..named("run") };
    let upload = catalog.begin(&user("ada"), &spooled, None).await.unwrap();
    Sample::early_riser(began).send(catalog, upload).await.unwrap();
    assert_ne!(Sample::early_riser(began - HOUR).upload(catalog).await.unwrap().label.name, "run");
    assert_eq!(Sample::early_riser(began + HOUR).upload(catalog).await.unwrap().label.name, "run");
}
