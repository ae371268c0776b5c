//! Chunks that the store has damaged, and uploads of sound copies.

use std::time::Duration;

use contrail_catalog::{Catalog, Entry, Error, Shelf, UploadId};
use contrail_store::ChunkCache;
use contrail_testkit::open_bug;
use object_store::ObjectStoreExt;
use tokio::runtime::Runtime;

use crate::fixture::{Fixture, Sample, named, user};

/// Keeps the size.
async fn damage(fixture: &Fixture, folder: UploadId, name: &str) {
    let path = format!("recordings/{folder}/{name}").into();
    let mut bytes = fixture.store.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[0] ^= 1;
    fixture.store.put(&path, bytes.into()).await.unwrap();
}

/// Sends only what the catalog asks for.
async fn upload_the_rest(catalog: &Catalog, sample: &Sample) -> Result<Entry, Error> {
    let ada = user("ada");
    let upload = catalog.begin(&ada, &named("run"), Some(sample.id)).await?;
    let received = catalog.received(upload, &ada).await?;
    for (hash, chunk) in sample.chunks.iter().filter(|(hash, _)| !received.contains(hash)) {
        catalog.put_chunk(upload, &ada, *hash, chunk.clone()).await?;
    }
    sample.finish(catalog, upload).await
}

#[tokio::test(flavor = "multi_thread")]
async fn uploading_again_mends_a_damaged_chunk() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    let chunk = &sample.chunks[1].0.name();
    let folder = catalog.begin(&user("ada"), &named("run"), Some(sample.id)).await.unwrap();
    sample.send_chunks(catalog, folder).await;

    // The first time, the upload is an interrupted one.
    for names in [&[&chunk[..]][..], &[chunk], &[chunk, "manifest"]] {
        for name in names {
            damage(&fixture, folder, name).await;
        }
        assert_eq!(upload_the_rest(catalog, &sample).await.unwrap().folder, folder);
        sample.assert_whole(catalog).await;
    }

    damage(&fixture, folder, chunk).await;
    assert!(matches!(sample.finish(catalog, folder).await, Err(Error::Incomplete { .. })));
    let streamed = sample.stage(catalog).await;
    assert_eq!(sample.finish(catalog, streamed).await.unwrap().folder, folder);
    sample.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_that_takes_many_requests_goes_on_where_it_stopped_and_finds_the_last_chunk() {
    let fixture = Fixture::start().await;
    let (catalog, sample) =
        (&fixture.catalog.clone().with_check_step(Duration::ZERO), Sample::new(1));
    let folder = sample.upload(catalog).await.unwrap().folder;
    let total = sample.chunks.len();
    damage(&fixture, folder, &sample.chunks[total - 1].0.name()).await;
    for finds_damage in [true, false] {
        let (mut outcome, mut steps) = (upload_the_rest(catalog, &sample).await, 2);
        while let Err(Error::Checking { left, .. }) = outcome {
            assert_eq!(left, total - steps);
            (outcome, steps) = (sample.finish(catalog, folder).await, steps + 1);
        }
        assert_eq!((steps, outcome.is_err()), (total, finds_damage), "{outcome:?}");
    }
    sample.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_run_that_was_cut_short_mends_its_earlier_lengths() {
    let fixture = Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 3));
    let run = lengths[0].stage(catalog).await;
    for length in &lengths[..3] {
        length.send(catalog, run).await.unwrap();
    }
    damage(&fixture, run, &lengths[0].chunks[0].0.name()).await;
    lengths[2].upload(catalog).await.unwrap();
    lengths[0].assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_pass_over_a_damaged_copy_to_a_sound_one() {
    let fixture = Fixture::start().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    let folder = sample.upload(catalog).await.unwrap().folder;
    sample.claim(catalog, "bob", "his").await.unwrap();
    for (hash, _) in &sample.chunks {
        damage(&fixture, folder, &hash.name()).await;
    }
    let cache = tempfile::tempdir().unwrap();
    let shelf =
        Shelf::new(catalog.clone(), ChunkCache::open(cache.path().into(), 0, 0), 1, 128 << 20);
    let recording = shelf.open(sample.id).await.unwrap();
    tokio::task::spawn_blocking(move || Sample::replay(&recording)).await.unwrap().unwrap();
    damage(&fixture, folder, "manifest").await;
    sample.assert_whole(catalog).await;
}

/// A recorder has no copy to mend it from, and a refusal would lose all that it records from then on.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_grows_past_a_damaged_chunk_which_is_never_served_and_can_be_mended_later() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let lengths = Sample::lengths(0, 2);
    let upload = lengths[0].begin_run(catalog).await;
    lengths[1].send_chunks(catalog, upload).await;
    let is_shared = |chunk: &&(_, _)| lengths[1].chunks.contains(chunk);
    let (hash, chunk) = lengths[0].chunks.iter().find(is_shared).unwrap();
    let path = format!("recordings/{upload}/{}", hash.name()).into();
    store.put(&path, vec![0; chunk.len()].into()).await.unwrap();

    lengths[1].finish(catalog, upload).await.unwrap();
    assert!(matches!(catalog.read_chunk(lengths[1].id, *hash).await, Err(Error::Damaged { .. })));
    lengths[0].upload(catalog).await.unwrap();
    lengths[1].assert_whole(catalog).await;
}

#[test]
fn a_length_that_is_acknowledged_after_damage_to_an_earlier_chunk_reads_back() {
    open_bug("L9", "names a damaged chunk", || {
        let read = Runtime::new().unwrap().block_on(async {
            let fixture = &Fixture::start().await;
            let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 2));
            let upload = lengths[0].begin_run(catalog).await;
            lengths[1].send_chunks(catalog, upload).await;
            let is_shared = |chunk: &&(_, _)| lengths[1].chunks.contains(chunk);
            let (hash, _) = lengths[0].chunks.iter().find(is_shared).unwrap();
            damage(fixture, upload, &hash.name()).await;

            // A refusal would keep the promise too.
            lengths[1].finish(catalog, upload).await.ok()?;
            Some(catalog.read_chunk(lengths[1].id, *hash).await)
        });
        assert!(!matches!(read, Some(Err(Error::Damaged { .. }))), "it names a damaged chunk");
        read.transpose().unwrap();
    });
}
