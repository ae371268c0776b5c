//! Chunks that the store has damaged, and uploads of sound copies.

use std::time::Duration;

use contrail_catalog::{Catalog, Entry, Error, LabelChange, Shelf, UploadId};
use contrail_recording::ChunkHash;
use contrail_store::ChunkCache;
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, hold, named, user};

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

/// A recorder has no copy to mend it from, and not to keep the length would lose all that it records from then on.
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

    assert!(matches!(lengths[1].finish(catalog, upload).await, Err(Error::DamagedRun { .. })));
    assert_eq!(catalog.list().await.unwrap()[0].length.id, lengths[1].id);
    assert!(matches!(catalog.read_chunk(lengths[1].id, *hash).await, Err(Error::Damaged { .. })));
    lengths[0].upload(catalog).await.unwrap();
    lengths[1].assert_whole(catalog).await;
    lengths[1].finish(catalog, upload).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_that_is_acknowledged_after_damage_to_an_earlier_chunk_reads_back() {
    let fixture = &Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 2));
    let upload = lengths[0].begin_run(catalog).await;
    lengths[1].send_chunks(catalog, upload).await;
    let is_shared = |chunk: &&(_, _)| lengths[1].chunks.contains(chunk);
    let (hash, _) = lengths[0].chunks.iter().find(is_shared).unwrap();
    damage(fixture, upload, &hash.name()).await;

    // A refusal keeps the promise too.
    if lengths[1].finish(catalog, upload).await.is_ok() {
        catalog.read_chunk(lengths[1].id, *hash).await.unwrap();
    }
}

/// As a recorder does it, which sends each chunk once.
async fn extend(catalog: &Catalog, upload: UploadId, pair: &[Sample]) -> Result<Entry, Error> {
    for (hash, chunk) in pair[1].chunks.iter().filter(|chunk| !pair[0].chunks.contains(chunk)) {
        catalog.put_chunk(upload, &user("ada"), *hash, chunk.clone()).await.unwrap();
    }
    pair[1].finish(catalog, upload).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_length_is_acknowledged_until_a_chunk_that_was_sound_before_is_mended() {
    let (mut fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 6));
    for is_lost in [false, true] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = lengths[0].begin_run(catalog).await;
        for pair in lengths[..3].windows(2) {
            extend(catalog, upload, pair).await.unwrap();
        }
        let hash = lengths[0].chunks[0].0;
        match is_lost {
            true => fixture.store.delete(&lengths[0].first_chunk_in(upload)).await.unwrap(),
            false => damage(&fixture, upload, &hash.name()).await,
        }
        for pair in lengths[2..5].windows(2) {
            for outcome in
                [extend(catalog, upload, pair).await, pair[1].finish(catalog, upload).await]
            {
                assert!(matches!(outcome, Err(Error::DamagedRun { chunk, .. }) if chunk == hash));
            }
        }
        lengths[0].upload(catalog).await.unwrap();
        for pair in lengths[4..].windows(2) {
            extend(catalog, upload, pair).await.unwrap();
        }
        for length in &lengths {
            length.assert_whole(catalog).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_mends_its_run_each_time_whatever_its_labels_and_name() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 2));
    let (catalog, copy, ada) = (&fixture.catalog, &lengths[0], user("ada"));
    let run = copy.begin_run(catalog).await;
    extend(catalog, run, &lengths[..2]).await.unwrap();
    let mut tagged = named("run");
    tagged.tags.insert("kind".into(), Some("copy".into()));
    let path = copy.first_chunk_in(run);
    // A new claim, the same again, one that is merged into that, and one under another name.
    for label in [named("run"), named("run"), tagged, named("other")] {
        fixture.store.delete(&path).await.unwrap();
        let upload = catalog.begin(&ada, &label, Some(copy.id)).await.unwrap();
        copy.send(catalog, upload).await.unwrap();
        assert!(fixture.store.head(&path).await.is_ok(), "{label:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_mends_a_run_that_a_rebuild_has_left_out() {
    let (mut fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 2));
    for (saved, copy, name) in [(2, 0, "run"), (3, 0, "run"), (3, 2, "copy"), (3, 2, "run")] {
        fixture.reset().await;
        let (catalog, saved) = (&fixture.catalog, &lengths[..saved]);
        let run = saved[0].begin_run(catalog).await;
        for pair in saved.windows(2) {
            extend(catalog, run, pair).await.unwrap();
        }
        let is_in_all = |chunk: &&_| saved.iter().all(|length| length.chunks.contains(chunk));
        let (lost, _) = saved[0].chunks.iter().find(is_in_all).unwrap();
        fixture.store.delete(&format!("recordings/{run}/{}", lost.name()).into()).await.unwrap();
        fixture.restore(Vec::new()).await;
        assert_eq!(catalog.rebuild().await.unwrap().problems.len(), 1);

        saved[copy].claim(catalog, "ada", name).await.unwrap();
        for length in saved {
            length.assert_whole(catalog).await;
        }
        let end = lengths[2].send(catalog, run).await.unwrap();
        assert_eq!((end.folder, &*end.label.name), (run, "run"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_run_is_kept_though_an_earlier_chunk_is_lost_or_cut_short() {
    let (mut fixture, mut lengths) = (Fixture::start().await, Sample::lengths(0, 2));
    // Without the last checkpoint's length, the end adds chunks of its own.
    lengths.remove(1);
    let (first, end) = (&lengths[0], &lengths[1]);
    let (hash, _) = first.chunks.iter().find(|chunk| end.chunks.contains(chunk)).unwrap();
    for is_lost in [false, true] {
        fixture.reset().await;
        let Fixture { catalog, store, .. } = &fixture;
        let upload = first.begin_run(catalog).await;
        let path = format!("recordings/{upload}/{}", hash.name()).into();
        match is_lost {
            true => store.delete(&path).await.unwrap(),
            false => drop(store.put(&path, "".into()).await.unwrap()),
        }
        // The recorder still has the chunks that the end adds, so those must be there.
        assert!(matches!(end.finish(catalog, upload).await, Err(Error::Incomplete { .. })));
        assert_eq!(catalog.list().await.unwrap()[0].length.id, first.id);

        for outcome in [extend(catalog, upload, &lengths).await, end.finish(catalog, upload).await]
        {
            let is_told = matches!(outcome, Err(Error::DamagedRun { chunk, .. }) if chunk == *hash);
            assert!(is_told, "{outcome:?}");
        }
        // Whoever uploads a copy has the chunk, and is asked for it.
        assert_eq!(catalog.begin(&user("ada"), &named("run"), Some(end.id)).await.unwrap(), upload);
        catalog.received(upload, &user("ada")).await.unwrap();
        assert!(matches!(end.finish(catalog, upload).await, Err(Error::Incomplete { .. })));
        first.upload(catalog).await.unwrap();
        end.assert_whole(catalog).await;
        end.finish(catalog, upload).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_reads_no_old_chunk_again_and_a_long_check_takes_many_steps() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 4));
    let catalog = &fixture.catalog.clone().with_check_step(Duration::ZERO);
    let upload = lengths[0].begin_run(catalog).await;
    let mut outcome = extend(catalog, upload, &lengths[..2]).await;
    for expected in (1..lengths[1].chunks.len()).rev() {
        assert!(matches!(outcome, Err(Error::Checking { left, .. }) if left == expected));
        outcome = lengths[1].finish(catalog, upload).await;
    }
    outcome.unwrap();

    let requests = [&fixture.store.paths_read, &fixture.store.paths_measured];
    requests.iter().for_each(|paths| paths.lock().unwrap().clear());
    for pair in lengths[1..4].windows(2) {
        extend(&fixture.catalog, upload, pair).await.unwrap();
    }
    let paths_read = requests.map(|paths| paths.lock().unwrap().clone()).concat();
    // The run's first index is read for its date.
    for (hash, _) in lengths[1].chunks.iter().filter(|chunk| !lengths[0].chunks.contains(chunk)) {
        assert!(!paths_read.iter().any(|path| path.as_ref().ends_with(&hash.name())), "{hash}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_does_not_wait_for_later_chunks_that_come_faster_than_they_are_checked() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 2));
    let catalog = &fixture.catalog.clone().with_check_step(Duration::ZERO);
    let upload = lengths[0].begin_run(catalog).await;
    let mut outcome = extend(catalog, upload, &lengths[..2]).await;
    for step in 1..lengths[1].chunks.len() {
        for part in 0..2 {
            let chunk = format!("{step}.{part}");
            let hash = ChunkHash::of(chunk.as_bytes());
            catalog.put_chunk(upload, &user("ada"), hash, chunk.into()).await.unwrap();
        }
        outcome = lengths[1].finish(catalog, upload).await;
    }
    outcome.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_run_is_checked_whole_at_most_once() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 1));
    let catalog = &fixture.catalog.clone().with_check_step(Duration::ZERO);
    let upload = lengths[0].begin_run(catalog).await;
    let mut outcome = extend(catalog, upload, &lengths).await;
    for _ in &lengths[1].chunks {
        assert!(matches!(outcome, Err(Error::Checking { .. })), "{outcome:?}");
        outcome = lengths[1].finish(catalog, upload).await;
    }
    outcome.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_mends_a_run_that_has_lost_its_manifest() {
    let (mut fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 3));
    for (saved, name) in [(3, "run"), (4, "copy")] {
        fixture.reset().await;
        let (catalog, saved) = (&fixture.catalog, &lengths[..saved]);
        let run = saved[0].begin_run(catalog).await;
        for pair in saved.windows(2) {
            extend(catalog, run, pair).await.unwrap();
        }
        for path in fixture.objects().await {
            if path.as_ref().contains("/growing/") || path.filename() == Some("manifest") {
                fixture.store.delete(&path).await.unwrap();
            }
        }
        saved.last().unwrap().claim(catalog, "ada", name).await.unwrap();
        for length in saved {
            length.assert_whole(catalog).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_read_though_listings_miss_its_manifest() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 2));
    let run = lengths[0].begin_run(&fixture.catalog).await;
    extend(&fixture.catalog, run, &lengths[..2]).await.unwrap();
    *fixture.store.unlisted.lock().unwrap() = Some("/growing/");
    for length in &lengths[..2] {
        length.assert_whole(&fixture.catalog).await;
    }
}

/// How many lengths are acknowledged after a chunk has rotted. Then a copy mends the run.
async fn lengths_over_a_rotten_chunk(reread_bytes: u64) -> usize {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 4));
    let catalog = &fixture.catalog.clone().with_reread_bytes(reread_bytes);
    let upload = lengths[0].begin_run(&fixture.catalog).await;
    extend(&fixture.catalog, upload, &lengths[..2]).await.unwrap();
    let last = lengths[0].chunks.iter().map(|(hash, _)| hash).max().unwrap();
    *fixture.store.rotten.lock().unwrap() =
        Some(format!("recordings/{upload}/{}", last.name()).into());
    let (mut outcome, mut count) = (extend(catalog, upload, &lengths[1..3]).await, 0);
    while outcome.is_ok() && count < lengths[2].chunks.len() {
        (outcome, count) = (lengths[2].finish(catalog, upload).await, count + 1);
    }
    for outcome in [outcome, extend(catalog, upload, &lengths[2..4]).await] {
        assert!(matches!(outcome, Err(Error::DamagedRun { chunk, .. }) if chunk == *last));
    }
    lengths[0].upload(catalog).await.unwrap();
    extend(catalog, upload, &lengths[3..]).await.unwrap();
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_that_rots_with_no_write_stops_the_acknowledgements() {
    assert_eq!(lengths_over_a_rotten_chunk(64 << 20).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn rot_that_a_reader_has_met_stops_the_next_acknowledgement() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths(0, 3));
    let (catalog, rotten) = (&fixture.catalog, lengths[0].chunks[0].0);
    let upload = lengths[0].begin_run(catalog).await;
    extend(catalog, upload, &lengths[..2]).await.unwrap();
    *fixture.store.rotten.lock().unwrap() =
        Some(format!("recordings/{upload}/{}", rotten.name()).into());
    catalog.read_chunk(lengths[1].id, rotten).await.unwrap_err();
    let outcome = extend(catalog, upload, &lengths[1..3]).await;
    assert!(matches!(outcome, Err(Error::DamagedRun { chunk, .. }) if chunk == rotten));
    lengths[0].upload(catalog).await.unwrap();
    lengths[2].finish(catalog, upload).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_manifest_of_a_deleted_claim_is_not_acknowledged_as_another() {
    let (Fixture { catalog, .. }, sample) = (&Fixture::start().await, Sample::new(1));
    sample.claim(catalog, "ada", "kept").await.unwrap();
    let deleted = sample.claim(catalog, "ada", "deleted").await.unwrap();
    catalog.delete_named(sample.id, Some("deleted"), &user("ada")).await.unwrap();
    assert!(matches!(sample.finish(catalog, deleted.folder).await, Err(Error::UnknownUpload(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn rot_in_a_large_run_stops_the_acknowledgements_once_its_chunk_has_had_its_turn() {
    let count = lengths_over_a_rotten_chunk(256 << 10).await;
    assert!(count > 0, "the run is so small that each length has all of it read again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_copy_passes_its_labels_on_once_however_often_its_manifest_is_sent() {
    let (fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    let catalog = &fixture.catalog;
    let state = |value: &str| LabelChange {
        tags: [("state".into(), Some(value.into()))].into(),
        ..named("run")
    };
    sample.upload(catalog).await.unwrap();
    let upload = catalog.begin(&ada, &state("open"), Some(sample.id)).await.unwrap();
    let first_step = sample.finish(&catalog.clone().with_check_step(Duration::ZERO), upload).await;
    assert!(matches!(first_step, Err(Error::Checking { .. })));
    assert_eq!(catalog.describe(sample.id).await.unwrap().label.tags["state"], "open");
    catalog.relabel_named(sample.id, None, &ada, &state("closed")).await.unwrap();
    let rerun = catalog.begin(&ada, &state("open"), Some(sample.id)).await.unwrap();
    assert_eq!(sample.finish(catalog, upload).await.unwrap().label.tags["state"], "closed");
    assert_eq!(sample.finish(catalog, rerun).await.unwrap().label.tags["state"], "open");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_etcd_has_lost_counts_though_listings_miss_its_label() {
    let (fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    sample.upload(&fixture.catalog).await.unwrap();
    let backup = fixture.back_up().await;
    let held = fixture.catalog.relabel_named(sample.id, None, &ada, &hold(true)).await.unwrap();
    fixture.restore(backup).await;
    *fixture.store.unlisted.lock().unwrap() = Some(format!("/{:020}", held.label.version).leak());
    let outcome = fixture.catalog.delete_named(sample.id, None, &ada).await;
    assert!(matches!(outcome, Err(Error::Held(_))), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_finds_a_label_that_its_listing_misses() {
    let (fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    sample.upload(&fixture.catalog).await.unwrap();
    let backup = fixture.back_up().await;
    let held = fixture.catalog.relabel_named(sample.id, None, &ada, &hold(true)).await.unwrap();
    fixture.restore(backup).await;
    *fixture.store.unlisted.lock().unwrap() = Some(format!("/{:020}", held.label.version).leak());
    fixture.catalog.rebuild().await.unwrap();
    assert_eq!(fixture.catalog.describe(sample.id).await.unwrap().label, held.label);
}
