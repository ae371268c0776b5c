//! What reading costs the store, and that it gives the right bytes whatever the cache does.

use std::{ops::Range, os::unix::fs::FileExt, sync::Arc, time::Duration};

use contrail_recording::RecordingId;
use futures::future::join_all;
use object_store::{
    ObjectStore, ObjectStoreExt,
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};

use crate::{
    DiskCache,
    graph_cache::{ObjectId, PAGE_BYTES, PageCache},
    graph_reads::{GraphReads, Queue, ReadError, Wanted},
};

const MIB: u64 = 1 << 20;
/// The object ends within a page.
const OBJECT_BYTES: u64 = 8 * MIB + 1000;

struct Fixture {
    reads: Arc<GraphReads>,
    store: Arc<dyn ObjectStore>,
    object: ObjectId,
    bytes: Vec<u8>,
}

impl Fixture {
    async fn new(cache_bytes: u64, latency: Duration) -> Fixture {
        let (mut bytes, object) =
            (vec![0; OBJECT_BYTES as usize], Arc::new((RecordingId([1; 32]), "graph/0".into())));
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        let config = ThrottleConfig { wait_get_per_call: latency, ..ThrottleConfig::default() };
        let store: Arc<dyn ObjectStore> = Arc::new(ThrottledStore::new(InMemory::new(), config));
        store.put(&object.1, bytes.clone().into()).await.unwrap();
        let reads = Arc::new(GraphReads::new(PageCache::new(std::env::temp_dir(), cache_bytes)));
        Fixture { reads, store, object, bytes }
    }

    async fn read(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
        is_shared: bool,
        queue: Queue,
    ) -> Result<(), ReadError> {
        let wanted = |bytes| Wanted { object: self.object.clone(), bytes, is_shared };
        let wanted = Vec::from_iter(ranges.into_iter().map(wanted));
        let found = self.reads.read(&self.store, &wanted, queue).await?;
        let range = |it: &Wanted| &self.bytes[it.bytes.start as usize..it.bytes.end as usize];
        assert!(found == Vec::from_iter(wanted.iter().map(range)).concat());
        Ok(())
    }

    /// How many requests the ranges cost. What they leave in the cache is there on return.
    async fn requests(&self, ranges: impl IntoIterator<Item = Range<u64>>, is_shared: bool) -> u64 {
        let before = self.reads.statistics().requests;
        self.read(ranges, is_shared, Queue::Narrow).await.unwrap();
        // A request holds a reference until its pages are written.
        while Arc::strong_count(&self.reads) > 1 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        self.reads.statistics().requests - before
    }
}

/// A hundred bytes at every multiple of `stride` within the first `end`.
fn every(stride: u64, end: u64) -> impl Iterator<Item = Range<u64>> {
    (0..end / stride).map(move |index| index * stride..index * stride + 100)
}

#[tokio::test]
async fn near_ranges_share_a_request_and_only_shared_ones_are_kept() {
    let fixture = Fixture::new(16 * MIB, Duration::ZERO).await;
    assert_eq!(fixture.requests(every(MIB, 4 * MIB), false).await, 4);
    assert_eq!(fixture.reads.statistics().fetched_bytes, 400);
    assert_eq!(fixture.requests(every(MIB / 8, 4 * MIB), false).await, 2);
    assert_eq!(fixture.requests(every(MIB / 8, 4 * MIB), true).await, 2);
    assert_eq!(fixture.requests(every(1000, MIB), false).await, 0, "the gaps are kept too");
}

#[tokio::test]
async fn simultaneous_readers_share_requests_even_if_the_first_gives_up() {
    let fixture = Fixture::new(16 * MIB, Duration::from_millis(50)).await;
    let read = || fixture.read(every(1000, MIB), true, Queue::Wide);
    assert!(futures::poll!(Box::pin(read())).is_pending());
    join_all((0..20).map(|_| read())).await.into_iter().for_each(Result::unwrap);
    assert_eq!(fixture.reads.statistics().requests, 1);
}

#[tokio::test]
async fn a_damaged_or_emptied_cache_only_costs_requests() {
    let fixture = Fixture::new(16 * MIB, Duration::ZERO).await;
    let twice = async || {
        let first = fixture.requests(every(1000, MIB), true).await;
        [first, fixture.requests(every(1000, MIB), true).await]
    };
    assert_eq!(twice().await, [1, 0]);
    let file = fixture.reads.cache.file().unwrap();
    file.write_all_at(&[!fixture.bytes[1000]], 1000).unwrap();
    assert_eq!(twice().await, [1, 0]);
    file.set_len(0).unwrap();
    assert_eq!(twice().await, [1, 0]);
    fixture.reads.cache.clear();
    assert_eq!(twice().await, [1, 0]);
}

#[tokio::test]
async fn a_page_in_use_outlasts_a_sweep_that_overflows_the_cache() {
    let fixture = Fixture::new(4 * PAGE_BYTES, Duration::ZERO).await;
    let mut requests = 0;
    for swept in every(PAGE_BYTES, 40 * PAGE_BYTES).skip(1) {
        requests += fixture.requests(every(100, 100), true).await;
        fixture.requests([swept], true).await;
    }
    assert_eq!((requests, fixture.reads.cache.bytes()), (1, 4 * PAGE_BYTES));
}

#[tokio::test]
async fn a_missing_or_short_object_is_told_from_one_that_ends_within_a_page() {
    let mut fixture = Fixture::new(16 * MIB, Duration::ZERO).await;
    let ending_at = |end: u64| std::iter::once(end - 10..end);
    for is_shared in [false, true, true] {
        fixture.requests(ending_at(OBJECT_BYTES), is_shared).await;
        for end in [OBJECT_BYTES + 1, 2 * OBJECT_BYTES] {
            let outcome = fixture.read(ending_at(end), is_shared, Queue::Narrow).await;
            assert_eq!(outcome, Err(ReadError::Missing));
        }
    }
    fixture.object = Arc::new((RecordingId([1; 32]), "graph/1".into()));
    assert_eq!(fixture.read(ending_at(10), true, Queue::Narrow).await, Err(ReadError::Missing));
}

#[tokio::test(start_paused = true)]
async fn a_narrow_query_waits_for_one_round_trip_beside_any_number_of_sweeps() {
    const LATENCY: Duration = Duration::from_secs(1);
    let (fixture, began) = (Fixture::new(0, LATENCY).await, tokio::time::Instant::now());
    let sweep = |index: usize| {
        fixture.read(every(MIB / 8, 8 * MIB), true, [Queue::Narrow, Queue::Wide][index % 2])
    };
    let narrow = async {
        tokio::time::sleep(LATENCY / 2).await;
        fixture.read(every(MIB, 4 * MIB), true, Queue::Narrow).await.unwrap();
        began.elapsed()
    };
    let (_, waited) = tokio::join!(join_all((0..40).map(sweep)), narrow);
    assert!(waited < 2 * LATENCY && began.elapsed() > 10 * LATENCY, "{waited:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn random_readers_get_the_right_bytes_from_a_cache_that_is_too_small() {
    let fixture = Arc::new(Fixture::new(8 * PAGE_BYTES, Duration::ZERO).await);
    let reader = |seed| {
        let (fixture, mut random) = (fixture.clone(), StdRng::seed_from_u64(seed));
        tokio::spawn(async move {
            for _ in 0..50 {
                let ranges = [(); 5].map(|()| {
                    let start = random.random_range(OBJECT_BYTES - MIB..OBJECT_BYTES);
                    start..OBJECT_BYTES.min(start + random.random_range(0..3 * PAGE_BYTES))
                });
                fixture.read(ranges, random.random(), Queue::Wide).await.unwrap();
                if random.random_ratio(1, 50) {
                    fixture.reads.cache.clear();
                }
            }
        })
    };
    join_all((0..8).map(reader)).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn what_was_prefetched_is_not_asked_for_again() {
    let fixture = Fixture::new(16 * MIB, Duration::ZERO).await;
    let wanted = [(0..MIB, true), (4 * MIB..5 * MIB, false)].map(|(bytes, is_shared)| Wanted {
        object: fixture.object.clone(),
        bytes,
        is_shared,
    });
    fixture.reads.prefetch(&fixture.store, &wanted, Queue::Wide).await.unwrap();
    assert_eq!(fixture.reads.statistics().requests, 1);
    assert_eq!(fixture.requests(every(1000, MIB), true).await, 0);
}
