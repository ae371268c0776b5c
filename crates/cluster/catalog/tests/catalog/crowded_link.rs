//! A node that reads from a store whose bytes are limited in all.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use contrail_catalog::Shelf;
use contrail_recording::{ChunkHash, InBulk, Requester};
use contrail_store::ChunkCache;
use object_store::{GetOptions, ObjectStore};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::fixture::{Fixture, Sample};

const PLACES: usize = 12;

fn bytes_of(chunks: &[(ChunkHash, Bytes)]) -> usize {
    chunks.iter().map(|(_, bytes)| bytes.len()).sum()
}

fn read(objects: &Arc<dyn ObjectStore>, chunk: ChunkHash, by: &Arc<Requester>) -> JoinHandle<()> {
    let (objects, mut options) = (objects.clone(), GetOptions::default());
    options.extensions.insert(InBulk);
    options.extensions.insert(by.clone());
    tokio::spawn(async move { _ = objects.get_opts(&chunk.name().into(), options).await.unwrap() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scout_passes_the_queued_chunks_of_a_replay_and_promotes_those_that_it_shares() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let folder = tempfile::tempdir().unwrap();
    let chunks = ChunkCache::open(folder.path().into(), 0, 0);
    let shelf = Shelf::new(catalog.clone(), chunks, 1, 128 << 20);
    let sample = Sample::lengths(7, 60).pop().unwrap();
    sample.upload(catalog).await.unwrap();
    let objects = shelf.objects(sample.id).await.unwrap();
    let (replay, scout) = (Arc::new(Requester::new(5)), Arc::new(Requester::new(0)));
    let at_link = async |count| {
        while store.reads_at_link.load(Ordering::Relaxed) < count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };

    let link_bytes = Arc::new(Semaphore::new(0));
    *store.link_bytes.lock().unwrap() = Some(link_bytes.clone());
    let (first, later) = sample.chunks.split_at(PLACES);
    let (queued, scouted) = (&later[..later.len() - 2], &later[later.len() - 4..]);
    assert!(queued.len() > 10 * PLACES);
    let mut replayed = Vec::from_iter(first.iter().map(|it| read(&objects, it.0, &replay)));
    at_link(PLACES).await;
    replayed.extend(queued.iter().map(|it| read(&objects, it.0, &replay)));
    while shelf.chunks().statistics().reads <= replayed.len() as u64 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let scouting = Vec::from_iter(scouted.iter().map(|it| read(&objects, it.0, &scout)));
    at_link(PLACES + scouted.len()).await;
    link_bytes.add_permits(bytes_of(first) + bytes_of(scouted));
    futures::future::try_join_all(scouting).await.unwrap();

    link_bytes.add_permits(bytes_of(&queued[..queued.len() - 2]));
    futures::future::try_join_all(replayed).await.unwrap();
    assert_eq!(replay.fetched_bytes() + scout.fetched_bytes(), bytes_of(&sample.chunks) as u64);
}
