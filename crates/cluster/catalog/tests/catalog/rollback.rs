//! An etcd that has lost some or all of its writes, and rebuilds that are cut short.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_catalog::{Catalog, ClaimVersion, Error, LabelChange};
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, hold, named, user};
use crate::races::Pause;

/// One round of retention, under which a claim lasts from one round to the next.
pub(crate) async fn try_to_expire(catalog: &Catalog) -> Result<(), Error> {
    catalog.expire(Duration::ZERO, Duration::ZERO, &BTreeSet::new()).await
}

pub(crate) async fn expire(catalog: &Catalog) {
    try_to_expire(catalog).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_keeps_a_run_that_was_uploaded_again_meanwhile() {
    let mut fixture = Fixture::start().await;
    let lengths = Sample::lengths(0, 3);
    for knows_upload in [false, true] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = lengths[0].stage(catalog).await;
        let backup = if knows_upload { fixture.back_up().await } else { Vec::new() };
        for length in &lengths {
            length.send(catalog, upload).await.unwrap();
        }
        catalog.relabel_named(lengths[3].id, None, &user("ada"), &hold(true)).await.unwrap();
        fixture.restore(backup).await;
        // Claims are in the order of the seconds in which their uploads began.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let copy = lengths[3].upload(catalog).await.unwrap();

        if knows_upload {
            lengths[3].finish(catalog, upload).await.unwrap();
        }
        assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
        let claims = catalog.claims_on(lengths[3].id).await.unwrap();
        let claims = Vec::from_iter(claims.iter().map(|claim| (claim.folder, claim.label.is_held)));
        assert_eq!(claims, [(upload, true), (copy.folder, false)]);
        for length in &lengths {
            length.assert_whole(catalog).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_has_no_length_yet_keeps_its_owner_and_name() {
    let mut fixture = Fixture::start().await;
    let first = &Sample::lengths(0, 1)[0];
    for has_chunks in [true, false] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = catalog.begin(&user("ada"), &named("run"), None).await.unwrap();
        if has_chunks {
            first.send_chunks(catalog, upload).await;
        }
        fixture.restore(Vec::new()).await;
        catalog.rebuild().await.unwrap();
        let label = first.send(catalog, upload).await.unwrap().label;
        assert_eq!((&*label.owner, &*label.name), ("ada", "run"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lengths_that_one_rebuild_did_not_enter_are_entered_by_the_next() {
    let fixture = Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 3));
    let upload = lengths[0].stage(catalog).await;
    for length in &lengths {
        length.send(catalog, upload).await.unwrap();
    }
    let mut hidden = fixture.contents().await;
    hidden.retain(|(path, _)| path.as_ref().contains("/lengths/"));
    for (path, _) in &hidden {
        fixture.store.delete(path).await.unwrap();
    }
    fixture.restore(Vec::new()).await;
    catalog.rebuild().await.unwrap();

    for (path, bytes) in hidden {
        fixture.store.put(&path, bytes.into()).await.unwrap();
    }
    catalog.rebuild().await.unwrap();
    for length in &lengths {
        length.assert_whole(catalog).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_only_the_store_knows_is_neither_overwritten_nor_overlooked() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    expire(catalog).await;
    let backup = fixture.back_up().await;
    catalog.relabel_named(sample.id, None, &ada, &hold(true)).await.unwrap();

    fixture.restore(backup.clone()).await;
    assert!(matches!(catalog.delete_named(sample.id, None, &ada).await, Err(Error::Held(_))));
    fixture.restore(backup.clone()).await;
    expire(catalog).await;
    fixture.restore(backup.clone()).await;
    catalog.share_named(sample.id, None, &ada, vec!["user:bo".into()]).await.unwrap();
    fixture.restore(backup).await;
    catalog.relabel_named(sample.id, None, &ada, &named("incident")).await.unwrap();

    fixture.restore(Vec::new()).await;
    catalog.clean(0).await.unwrap();
    let label = catalog.describe(sample.id).await.unwrap().label;
    assert_eq!((label.is_held, label.readers), (true, Some(vec!["user:bo".into()])));
    assert_eq!(label.name, "incident");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_cannot_be_forked_from_before_its_lost_lengths() {
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog;
    let (lengths, fork) = (Sample::lengths(0, 3), Sample::lengths_of(&[0, 9, 9, 9]));
    assert_eq!(lengths[0].id, fork[0].id);
    let upload = lengths[0].begin_run(catalog).await;
    let backup = fixture.back_up().await;
    lengths[1].send(catalog, upload).await.unwrap();

    for other in &fork[2..] {
        fixture.restore(backup.clone()).await;
        let refused = other.send(catalog, upload).await;
        assert!(matches!(refused, Err(Error::NoContinuation { .. })), "{refused:?}");
        lengths[1].assert_whole(catalog).await;
    }
    lengths[3].send(catalog, upload).await.unwrap();
}

/// The fork was held up after its checks, while the run grew and etcd lost that.
#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_slips_in_shares_no_summaries_with_the_lost_length_and_spares_it() {
    let mut fixture = Fixture::with_one_member().await;
    let (lengths, fork) = (Sample::lengths(0, 3), Sample::lengths_of(&[0, 9, 9, 9]));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = lengths[0].begin_run(catalog).await;
        fork[2].send_chunks(catalog, upload).await;
        let backup = fixture.back_up().await;
        let grow_and_lose = async {
            lengths[1].send(catalog, upload).await.ok()?;
            let lineage = catalog.lineage(lengths[1].id).await.unwrap();
            fixture.restore(backup).await;
            lineage
        };
        let (forked, lost) = pause.interleave(fork[2].finish(catalog, upload), grow_and_lose).await;
        let Some(lost) = lost else { continue };
        if forked.is_ok() {
            let lineage = catalog.lineage(fork[2].id).await.unwrap();
            assert_ne!(lineage.map(|lineage| lineage.run), Some(lost.run));
        }
        catalog.rebuild().await.unwrap();
        lengths[1].assert_whole(catalog).await;
    }
}

/// The other end was checked and entered in an etcd that had just forgotten the first.
#[tokio::test(flavor = "multi_thread")]
async fn another_end_of_a_run_overwrites_none_that_was_acknowledged() {
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog;
    let (lengths, fork) = (Sample::lengths(0, 2), Sample::lengths_of(&[0, 9]));
    let upload = lengths[0].begin_run(catalog).await;
    let before = fixture.back_up().await;
    assert!(matches!(fork[2].finish(catalog, upload).await, Err(Error::Incomplete { .. })));
    let expecting_fork = fixture.back_up().await;
    fixture.restore(before).await;
    lengths[2].send(catalog, upload).await.unwrap();

    fixture.restore(expecting_fork).await;
    assert!(matches!(fork[2].send(catalog, upload).await, Err(Error::OtherRecording { .. })));
    assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
    lengths[2].assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_is_acknowledged_again_is_young_again_even_if_etcd_forgets_that() {
    let mut fixture = Fixture::start().await;
    let sample = Sample::new(1);
    for (is_streamed, forgets) in [(false, false), (true, false), (false, true), (true, true)] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        sample.upload(catalog).await.unwrap();
        expire(catalog).await;
        let backup = fixture.back_up().await;
        match is_streamed {
            true => sample.finish(catalog, sample.stage(catalog).await).await.unwrap(),
            false => sample.upload(catalog).await.unwrap(),
        };
        if forgets {
            fixture.restore(backup).await;
        }
        expire(catalog).await;
        sample.assert_whole(catalog).await;
        expire(catalog).await;
        expire(catalog).await;
        assert_eq!(catalog.list().await.unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn heartbeats_keep_an_idle_run_and_only_while_they_come() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (lengths, ada) = (Sample::lengths(0, 2), user("ada"));
    let upload = lengths[0].stage(catalog).await;
    for round in 0..6 {
        if round == 3 {
            lengths[0].finish(catalog, upload).await.unwrap();
        }
        catalog.note_heartbeat(upload, &ada, None).await.unwrap();
        catalog.clean(1).await.unwrap();
        expire(catalog).await;
    }
    lengths[0].assert_whole(catalog).await;
    assert!(matches!(
        catalog.note_heartbeat(upload, &user("eve"), None).await,
        Err(Error::NotOwner(_))
    ));
    expire(catalog).await;
    assert_eq!(catalog.list().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_etcd_has_lost_is_still_deleted_for_good() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    let claim = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
    fixture.restore(Vec::new()).await;
    catalog.delete(sample.id, claim, &user("ada")).await.unwrap();
    catalog.clean(0).await.unwrap();
    assert_eq!(fixture.objects().await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_deleted_by_a_length_that_etcd_has_lost() {
    let fixture = Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 3));
    let upload = lengths[0].begin_run(catalog).await;
    let backup = fixture.back_up().await;
    let claim = ClaimVersion::of(&lengths[1].send(catalog, upload).await.unwrap());
    fixture.restore(backup).await;
    catalog.delete(lengths[1].id, claim, &user("ada")).await.unwrap();
    assert_eq!(catalog.list().await.unwrap(), []);
}

/// A step that etcd applies twice meets the same conflict.
#[tokio::test(flavor = "multi_thread")]
async fn two_steps_of_the_retentions_clock_at_once_both_succeed() {
    let Fixture { catalog, etcd, store, .. } = &Fixture::start().await;
    let other = Catalog::new(etcd.clone(), store.clone(), contrail_settings::Durability::Vouched);
    for _ in 0..20 {
        tokio::join!(expire(catalog), expire(&other));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_over_stays_so() {
    let fixture = Fixture::with_one_member().await;
    let catalog = &fixture.catalog;
    let live = LabelChange { started_unix_milliseconds: Some(1), ..named("shop") };
    let unsaved = catalog.begin(&user("ada"), &live, None).await.unwrap();
    let saved = Sample::lengths(0, 1)[0].begin_run(catalog).await;
    let (backup, marks) = (fixture.back_up().await, "/contrail/catalog/marks/");
    for upload in [unsaved, saved] {
        let before = fixture.etcd.list(marks).await.unwrap().len();
        catalog.note_end(upload, 7).await.unwrap();
        assert!(fixture.etcd.list(marks).await.unwrap().len() > before, "it has left no mark");
    }
    for backup in [backup, Vec::new()] {
        fixture.restore(backup).await;
        catalog.rebuild().await.unwrap();
        assert_eq!(catalog.entry(saved).await.unwrap().unwrap().over_by, Some(7));
        assert_eq!(catalog.newcomers().await.unwrap()[0].over_by, Some(7));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_gives_a_user_no_further_uploads() {
    let (mut fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    for known_uploads in 0..3 {
        fixture.reset().await;
        let catalog = &fixture.catalog.clone().with_uploads_max(Some(4));
        let mut backups = vec![Vec::new()];
        for upload in 1..=4 {
            sample.upload(catalog).await.unwrap();
            backups.push(fixture.back_up().await);
            catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
            while !fixture.etcd.list("/contrail/catalog/uploads/").await.unwrap().is_empty() {}
            if upload == 3 {
                fixture.restore(backups.swap_remove(known_uploads)).await;
                catalog.clean(0).await.unwrap();
            }
        }
        assert!(matches!(sample.upload(catalog).await, Err(Error::TooManyTombstones { .. })));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_upload_resumes_after_a_rebuild() {
    let (fixture, sample, ada) = (Fixture::with_one_member().await, Sample::new(1), user("ada"));
    let catalog = &fixture.catalog;
    let begin = async || catalog.begin(&ada, &named("run"), Some(sample.id)).await.unwrap();
    let (upload, (hash, chunk)) = (begin().await, sample.chunks[0].clone());
    catalog.put_chunk(upload, &ada, hash, chunk).await.unwrap();
    fixture.restore(Vec::new()).await;
    catalog.rebuild().await.unwrap();
    assert_eq!(begin().await, upload);
    assert_eq!(catalog.received(upload, &ada).await.unwrap(), [hash]);
    sample.send(catalog, upload).await.unwrap();
    sample.assert_whole(catalog).await;
}
