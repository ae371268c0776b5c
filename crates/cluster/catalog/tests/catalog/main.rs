//! The catalog on a real etcd. The store is in memory, so that a test can look into it and damage
//! it; the program's own tests use Ceph.

mod claims;
mod crowded_link;
mod dating;
mod doubled;
mod doubts;
mod etcd_link;
mod fixture;
mod fresh;
mod growing;
mod held_up;
mod hesitant;
mod identity;
mod idleness;
mod index;
mod kept;
mod large_manifests;
mod lone_etcd;
mod lost_objects;
mod memory;
mod mending;
mod names;
mod older_nodes;
mod past;
mod quota;
mod races;
mod rebuilt_names;
mod rollback;
mod service;
mod slow_etcd;
mod space;
mod tails;
mod trust;
mod unentered;
mod waiting;
mod write_guard;

use std::sync::atomic::Ordering;
use std::time::Duration;

use contrail_catalog::{Catalog, Error, Shelf, exists, pin, unpin};
use contrail_etcd::{Txn, TxnOp};
use contrail_machine::Memory;
use contrail_recording::{ChunkHash, Options};
use contrail_settings::{
    ATTESTED_COPIES_KEY, COPIES_ASKED_KEY, COPIES_CONFIRMED_KEY, Durability, Limits,
};
use contrail_store::ChunkCache;
use futures::StreamExt;
use futures::future::join;
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, assert_renewed, named, user};

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_resumes_and_is_saved_only_when_it_is_whole() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, other, ada) = (Sample::new(1), Sample::new(2), user("ada"));
    let upload = catalog.begin(&ada, &named("monday"), Some(sample.id)).await.unwrap();
    let (hash, chunk) = sample.chunks[0].clone();

    let refused = catalog.put_chunk(upload, &ada, hash, chunk.slice(1..)).await;
    assert!(matches!(refused, Err(Error::WrongHash { .. })), "{refused:?}");
    let refused = catalog.put_chunk(upload, &user("eve"), hash, chunk.clone()).await;
    assert!(matches!(refused, Err(Error::NotOwner(_))), "{refused:?}");
    catalog.put_chunk(upload, &ada, hash, chunk).await.unwrap();
    let refused = catalog.finish(upload, &ada, sample.manifest.clone()).await;
    let lacking = sample.chunks.len() - 1;
    assert!(matches!(refused, Err(Error::Incomplete { missing, .. }) if missing == lacking));
    let refused = catalog.finish(upload, &ada, sample.manifest.slice(..40)).await;
    assert!(matches!(refused, Err(Error::BadManifest(_))), "{refused:?}");
    let refused = catalog.finish(upload, &ada, other.manifest).await;
    assert!(matches!(refused, Err(Error::OtherRecording { .. })), "{refused:?}");
    assert_eq!(catalog.list().await.unwrap(), []);

    assert_eq!(catalog.begin(&ada, &named("monday"), Some(sample.id)).await.unwrap(), upload);
    assert_eq!(catalog.received(upload, &ada).await.unwrap(), [hash]);
    let entry = sample.send(catalog, upload).await.unwrap();
    assert_eq!((entry.length.id, entry.label.name.as_str()), (sample.id, "monday"));
    assert_eq!(catalog.finish(upload, &ada, sample.manifest.clone()).await.unwrap(), entry);
    assert_eq!(catalog.list().await.unwrap(), [entry]);
    sample.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_saved_unless_three_copies_are_attested() {
    let fixture = Fixture::start().await;
    let catalog = Catalog::new(fixture.etcd.clone(), fixture.store.clone(), Durability::Checked);
    let attest = async |copies| {
        let put = TxnOp::put(ATTESTED_COPIES_KEY, copies, None);
        fixture.etcd.txn(Txn::new().and_then([put])).await.unwrap();
    };
    let sample = Sample::new(1);
    assert!(matches!(sample.upload(&catalog).await, Err(Error::NotDurable(_))));
    attest("3").await;
    let upload = sample.stage(&catalog).await;
    attest("2").await;
    assert!(matches!(sample.finish(&catalog, upload).await, Err(Error::NotDurable(_))));
    assert_eq!(catalog.list().await.unwrap(), []);
    attest("3").await;

    // An answer to an earlier question does not count.
    let question = async || loop {
        match fixture.etcd.get(COPIES_ASKED_KEY).await.unwrap() {
            Some(asked) => break asked.mod_revision(),
            None => tokio::task::yield_now().await,
        }
    };
    let confirm = async |revision: i64| {
        let put = TxnOp::put(COPIES_CONFIRMED_KEY, revision.to_string(), None);
        fixture.etcd.txn(Txn::new().and_then([put])).await.unwrap();
    };
    let (refused, ()) =
        join(sample.finish(&catalog, upload), async { confirm(question().await - 1).await }).await;
    assert!(matches!(refused, Err(Error::NotDurable(_))), "{refused:?}");
    assert_eq!(catalog.list().await.unwrap(), []);
    tokio::select! {
        saved = sample.finish(&catalog, upload) => drop(saved.unwrap()),
        () = async { loop { confirm(question().await).await } } => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_owner_deletes_a_recording_and_only_while_no_query_runs() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let submit = || Txn::new().when([exists(sample.id)]).and_then([pin(sample.id, "q1", "ada")]);
    sample.upload(catalog).await.unwrap();
    assert!(matches!(
        catalog.delete_named(sample.id, None, &user("eve")).await,
        Err(Error::NoClaim { .. })
    ));
    let refused = catalog.delete_named(sample.id, Some("run"), &user("eve")).await;
    assert!(matches!(refused, Err(Error::NotOwner(_))), "{refused:?}");
    assert!(fixture.etcd.txn(submit()).await.unwrap().succeeded());
    let refused = catalog.delete_named(sample.id, None, &ada).await;
    assert!(matches!(refused, Err(Error::InUse { query, .. }) if query == "q1"));

    fixture.etcd.txn(Txn::new().and_then([unpin(sample.id, "q1")])).await.unwrap();
    catalog.delete_named(sample.id, None, &ada).await.unwrap();
    assert!(!fixture.etcd.txn(submit()).await.unwrap().succeeded());
    catalog.clean(1).await.unwrap();
    assert_eq!(fixture.objects().await, []);
    assert!(matches!(
        catalog.delete_named(sample.id, None, &ada).await,
        Err(Error::UnknownRecording(_))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_upload_is_removed_and_a_slow_one_is_not() {
    let fixture = Fixture::start().await;
    let (catalog, slow, idle) = (&fixture.catalog, Sample::new(1), Sample::new(2));
    let (kept, abandoned) = (slow.stage(catalog).await, idle.stage(catalog).await);
    for _ in 0..5 {
        let (hash, chunk) = slow.chunks[0].clone();
        catalog.put_chunk(kept, &user("ada"), hash, chunk).await.unwrap();
        assert_eq!(catalog.clean(2).await.unwrap().problems, [""; 0]);
    }
    assert!(matches!(idle.finish(catalog, abandoned).await, Err(Error::UnknownUpload(_))));
    assert_eq!(fixture.objects().await.len(), slow.chunks.len() + 1, "with its label");

    // A node that was paused in the middle of a write carries it out now.
    let late = format!("recordings/{abandoned}/{}", idle.chunks[0].0.name());
    fixture.store.put(&late.into(), idle.chunks[0].1.clone().into()).await.unwrap();
    slow.finish(catalog, kept).await.unwrap();
    catalog.clean(2).await.unwrap();
    assert_eq!(fixture.objects().await.len(), slow.chunks.len() + 2);
    slow.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_take_turns_at_cleaning_by_themselves() {
    let fixture = Fixture::start().await;
    Sample::new(1).stage(&fixture.catalog).await;
    Sample::new(2).upload(&fixture.catalog).await.unwrap();
    let age = Duration::from_secs(2);
    let limits = Limits {
        abandoned_upload_seconds: age.as_secs(),
        recording_retention_seconds: Some(age.as_secs()),
        ..Limits::default()
    };
    let cleaner = || fixture.catalog.clone().keep_clean(limits.clone());
    let emptied = async {
        while !fixture.objects().await.is_empty() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = emptied => {}
        _ = tokio::time::timeout(Duration::from_secs(120), join(cleaner(), cleaner())) => {
            panic!("the abandoned upload or the old recording is still there");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_finds_what_was_saved_but_nothing_partial_or_deleted() {
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog;
    let [kept, deleted, partial, maimed] = [1, 2, 3, 4].map(Sample::new);
    let kept_upload = kept.stage(catalog).await;
    deleted.upload(catalog).await.unwrap();
    let (backup, deleted_objects) = (fixture.back_up().await, fixture.contents().await);
    let entry = kept.finish(catalog, kept_upload).await.unwrap();
    catalog.delete_named(deleted.id, None, &user("ada")).await.unwrap();
    catalog.clean(9).await.unwrap();
    partial.stage(catalog).await;
    let folder = maimed.upload(catalog).await.unwrap().folder;
    fixture.store.delete(&maimed.first_chunk_in(folder)).await.unwrap();

    for backup in [Vec::new(), backup] {
        // As if the deletion had been acknowledged, but no object removed yet.
        for (path, bytes) in &deleted_objects {
            fixture.store.put(path, bytes.clone().into()).await.unwrap();
        }
        fixture.restore(backup).await;
        let findings = catalog.clean(0).await.unwrap();
        assert_eq!(findings.restored, std::slice::from_ref(&entry));
        assert!(matches!(&findings.problems[..], [only] if only.contains("lacks 1 of")));
        assert_eq!(catalog.list().await.unwrap(), std::slice::from_ref(&entry));
        kept.assert_whole(catalog).await;
        // What is left of the maimed one cannot be replaced, so it stays.
        assert_eq!(fixture.objects().await.len(), kept.chunks.len() + maimed.chunks.len() + 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_catalog_saves_nothing_into_a_folder_that_is_being_removed() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let first = sample.upload(catalog).await.unwrap();
    let backup = fixture.back_up().await;
    catalog.delete_named(sample.id, None, &ada).await.unwrap();
    catalog.clean(9).await.unwrap();
    fixture.restore(backup.clone()).await;
    assert!(matches!(sample.finish(catalog, first.folder).await, Err(Error::UnknownUpload(_))));
    fixture.restore(backup).await;
    assert_ne!(sample.upload(catalog).await.unwrap().folder, first.folder);
    catalog.clean(0).await.unwrap();
    sample.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uploading_again_keeps_one_copy_and_replaces_a_lost_chunk() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    let entry = sample.upload(catalog).await.unwrap();
    let streamed = sample.stage(catalog).await;
    let again = sample.finish(catalog, streamed).await.unwrap();
    assert_renewed(&again, &entry);
    catalog.clean(9).await.unwrap();
    assert_eq!(sample.finish(catalog, streamed).await.unwrap(), again);

    fixture.store.delete(&sample.first_chunk_in(entry.folder)).await.unwrap();
    assert_renewed(&sample.upload(catalog).await.unwrap(), &entry);
    sample.assert_whole(catalog).await;

    fixture.store.delete(&sample.first_chunk_in(entry.folder)).await.unwrap();
    let streamed = sample.stage(catalog).await;
    assert_renewed(&sample.finish(catalog, streamed).await.unwrap(), &entry);
    catalog.clean(9).await.unwrap();
    sample.assert_whole(catalog).await;
    assert_eq!(fixture.objects().await.len(), sample.chunks.len() + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_has_few_fetches_under_way_in_each_of_its_two_lines() {
    const BULK_AND_OTHERS: usize = 12 + 8;
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let folder = tempfile::tempdir().unwrap();
    let shelf =
        Shelf::new(catalog.clone(), ChunkCache::open(folder.path().into(), 0, 0), 1, 128 << 20);
    let mut recordings = Vec::new();
    for seed in 0..30 {
        let sample = Sample::with_options(seed, &Options::checkpoint_every(100));
        sample.upload(catalog).await.unwrap();
        recordings.push(shelf.open(sample.id).await.unwrap());
    }

    let barrier = store.barrier.write().await;
    store.reads_begun.store(0, Ordering::Relaxed);
    let restore = |recording: contrail_recording::Recording| {
        let last = *recording.checkpoints().last().unwrap();
        let restore = move || recording.replay_from(last, Memory::new().unwrap()).map(drop);
        tokio::task::spawn_blocking(restore)
    };
    let restores: Vec<_> = recordings.into_iter().map(restore).collect();
    while store.reads_begun.load(Ordering::Relaxed) < BULK_AND_OTHERS {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(store.reads_begun.load(Ordering::Relaxed), BULK_AND_OTHERS);
    drop(barrier);
    for restore in restores {
        restore.await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_follows_a_recording_to_its_new_folder_and_names_damage() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    let folder = tempfile::tempdir().unwrap();
    let shelf =
        Shelf::new(catalog.clone(), ChunkCache::open(folder.path().into(), 0, 0), 1, 128 << 20);
    let replay = async || {
        let recording = shelf.open(sample.id).await?;
        tokio::task::spawn_blocking(move || Sample::replay(&recording)).await.unwrap()
    };
    let error = replay().await.unwrap_err();
    assert!(error.is_transient() && error.to_string().contains(&sample.id.to_string()), "{error}");
    sample.upload(catalog).await.unwrap();
    replay().await.unwrap();
    catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
    catalog.clean(9).await.unwrap();
    let entry = sample.upload(catalog).await.unwrap();
    replay().await.unwrap();

    for (hash, chunk) in &sample.chunks {
        let path = format!("recordings/{}/{}", entry.folder, hash.name());
        fixture.store.put(&path.into(), vec![0; chunk.len()].into()).await.unwrap();
    }
    let error = replay().await.unwrap_err();
    assert!(!error.is_transient() && error.to_string().contains("does not match"), "{error}");
    let read = catalog.read_chunk(sample.id, sample.chunks[0].0).await;
    assert!(matches!(read, Err(Error::Damaged { .. })), "{read:?}");
    let read = catalog.read_chunk(sample.id, ChunkHash([0; 32])).await;
    assert!(matches!(read, Err(Error::UnknownChunk { .. })), "{read:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn derived_objects_go_with_their_recording_even_if_written_late() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (deleted, kept) = (Sample::new(1), Sample::new(2));
    let [doomed, spared] = [&deleted, &kept].map(|sample| catalog.derived_store(&sample.id));
    let block = "data/block-0".into();
    for (sample, store) in [(&deleted, &doomed), (&kept, &spared)] {
        sample.upload(catalog).await.unwrap();
        store.put(&block, "0123456789".into()).await.unwrap();
    }
    catalog.delete_named(deleted.id, None, &user("ada")).await.unwrap();
    for _ in 0..2 {
        catalog.clean(9).await.unwrap();
        assert_eq!(doomed.list(None).count().await, 0);
        doomed.put(&block, "late".into()).await.unwrap();
    }
    assert_eq!(spared.get_range(&block, 2..5).await.unwrap(), "234");
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_survive_a_rebuild() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    catalog.share_named(sample.id, None, &ada, vec!["everyone".into()]).await.unwrap();
    let while_public = fixture.back_up().await;
    let narrowed =
        catalog.share_named(sample.id, None, &ada, vec!["user:bo".into()]).await.unwrap();
    assert_eq!(narrowed.label.readers, Some(vec!["user:bo".into()]));
    for backup in [Vec::new(), while_public] {
        fixture.restore(backup).await;
        catalog.rebuild().await.unwrap();
        assert_eq!(catalog.list().await.unwrap(), std::slice::from_ref(&narrowed));
    }
}
