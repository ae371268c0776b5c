//! Fetches the ranges of linked graphs that a node's tasks ask for, at the least cost to the store.
//!
//! The store's cost is mostly for each request. So ranges that lie near each other are fetched as one,
//! and what other tasks may want too is fetched once and kept in the [`PageCache`]. Large batches
//! queue here and not at the store, where a narrow query's few reads would wait behind them.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use contrail_disk::DiskCache;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    channel::oneshot,
    future::{Shared, join_all},
    stream,
};
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    graph_cache::{ObjectId, PAGE_BYTES, PageCache, PageId},
    lock, with_causes,
};

/// A request costs the store about as much as this many bytes do (`journal/reading-the-graph.md`).
/// So a smaller gap between two ranges is fetched with them.
const REQUEST_COST_BYTES: u64 = 256 << 10;
const REQUEST_BYTES_MAX: u64 = 2 << 20;
/// A narrow query's batch goes to the store at once if it costs no more than this.
const UNQUEUED_COST_MAX: u64 = 16 * REQUEST_COST_BYTES;
/// What the requests of one queue may cost that are at the store together. This fills a link of
/// 500 MB/s with a latency of 30 ms.
const QUEUE_COST_MAX: u64 = 16 << 20;
const REQUESTS_AT_ONCE: usize = 32;
/// Pages that find this many bytes waiting for the disk are not kept.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

pub(crate) struct GraphReads {
    pub(crate) cache: PageCache,
    /// The pages that are on their way from the store to the cache.
    arriving: Mutex<HashMap<PageId, Arrival>>,
    /// By [`Queue`].
    queues: [Arc<Semaphore>; 2],
    unwritten: Semaphore,
    requests: AtomicU64,
    fetched_bytes: AtomicU64,
}

/// A narrow query that must read much does not wait for the wide ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Queue {
    Narrow,
    Wide,
}

#[derive(Clone, Debug)]
pub(crate) struct Wanted {
    pub(crate) object: ObjectId,
    pub(crate) bytes: Range<u64>,
    /// Whether it is worth keeping for other tasks.
    pub(crate) is_shared: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GraphStatistics {
    /// To the store.
    pub requests: u64,
    pub fetched_bytes: u64,
    pub cache_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ReadError {
    /// The object is missing or too short.
    Missing,
    Unavailable(String),
}

/// What is wanted of one page, and where that goes in the reply.
struct PagePiece {
    wanted: Wanted,
    reply_offset: usize,
}

/// The range that was asked for, and its bytes, which are fewer if the object ends within it.
type Fetched = (Range<u64>, Bytes);
type Arrival = Shared<oneshot::Receiver<Result<Fetched, ReadError>>>;

impl GraphReads {
    pub(crate) fn new(cache: PageCache) -> GraphReads {
        GraphReads {
            cache,
            arriving: Mutex::default(),
            queues: [(); 2].map(|()| Arc::new(Semaphore::new(QUEUE_COST_MAX as usize))),
            unwritten: Semaphore::new(UNWRITTEN_BYTES_MAX),
            requests: AtomicU64::new(0),
            fetched_bytes: AtomicU64::new(0),
        }
    }

    pub(crate) fn statistics(&self) -> GraphStatistics {
        GraphStatistics {
            requests: self.requests.load(Relaxed),
            fetched_bytes: self.fetched_bytes.load(Relaxed),
            cache_bytes: self.cache.bytes(),
        }
    }

    /// The wanted bytes, one range after another.
    pub(crate) async fn read(
        self: &Arc<Self>,
        store: &Arc<dyn ObjectStore>,
        wanted: &[Wanted],
        queue: Queue,
    ) -> Result<Vec<u8>, ReadError> {
        let (mut pieces, reply_bytes) = self.cut(wanted);
        let mut reply = vec![0; reply_bytes];
        // A piece is left for another round if its page reached the cache while it was queued.
        while !pieces.is_empty() {
            if pieces.iter().any(|piece| self.cache.has(&piece.page())) {
                let reads = self.clone();
                let copy =
                    move || reads.copy_cached(&mut pieces, &mut reply).map(|()| (pieces, reply));
                let copied = tokio::task::spawn_blocking(copy).await;
                (pieces, reply) = copied.map_err(|error| unavailable(&error))??;
            }
            let groups = group(std::mem::take(&mut pieces));
            let is_small = groups.iter().map(|it| cost(it)).sum::<u64>() <= UNQUEUED_COST_MAX;
            let queue = Some(queue).filter(|&queue| queue == Queue::Wide || !is_small);
            let fetch = |group: Vec<PagePiece>| async move {
                (self.fetch(store, &group, queue).await, group)
            };
            let mut fetches = stream::iter(groups).map(fetch).buffer_unordered(REQUESTS_AT_ONCE);
            while let Some((fetched, mut group)) = fetches.next().await {
                for (range, bytes) in fetched? {
                    let is_within = |piece: &mut PagePiece| {
                        range.start <= piece.wanted.bytes.start
                            && piece.wanted.bytes.end <= range.end
                    };
                    for piece in group.extract_if(.., is_within) {
                        piece.copy(range.start, &bytes, &mut reply)?;
                    }
                }
                pieces.append(&mut group);
            }
            pieces.sort_by(|left, right| left.order().cmp(&right.order()));
        }
        Ok(reply)
    }

    /// Brings what is shared of the wanted bytes into the cache.
    pub(crate) async fn prefetch(
        self: &Arc<Self>,
        store: &Arc<dyn ObjectStore>,
        wanted: &[Wanted],
        queue: Queue,
    ) -> Result<(), ReadError> {
        let (mut pieces, _) = self.cut(wanted);
        pieces.retain(|piece| piece.wanted.is_shared && !self.cache.has(&piece.page()));
        let fetch = |group: Vec<PagePiece>| async move {
            self.fetch(store, &group, Some(queue)).await.map(drop)
        };
        stream::iter(group(pieces))
            .map(fetch)
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_collect()
            .await
    }

    /// The pieces in order of their place in the store, and the size of the reply.
    fn cut(&self, wanted: &[Wanted]) -> (Vec<PagePiece>, usize) {
        let (mut pieces, mut reply_bytes) = (Vec::new(), 0);
        for Wanted { object, bytes, is_shared } in wanted.iter().filter(|it| !it.bytes.is_empty()) {
            for page in bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES) {
                let bytes =
                    bytes.start.max(page * PAGE_BYTES)..bytes.end.min((page + 1) * PAGE_BYTES);
                let (len, is_shared) =
                    (bytes.end - bytes.start, *is_shared && self.cache.is_enabled());
                let wanted = Wanted { object: object.clone(), bytes, is_shared };
                pieces.push(PagePiece { wanted, reply_offset: reply_bytes });
                reply_bytes += len as usize;
            }
        }
        pieces.sort_by(|left, right| left.order().cmp(&right.order()));
        (pieces, reply_bytes)
    }

    /// Leaves the pieces that are not in the cache.
    fn copy_cached(&self, pieces: &mut Vec<PagePiece>, reply: &mut [u8]) -> Result<(), ReadError> {
        let (mut bytes, mut last, mut is_cached) = (Vec::new(), None, false);
        for piece in std::mem::take(pieces) {
            let page = piece.page();
            if last.as_ref() != Some(&page) {
                is_cached = self.cache.read(&page, &mut bytes);
            }
            match is_cached {
                true => piece.copy(page.1 * PAGE_BYTES, &bytes, reply)?,
                false => pieces.push(piece),
            }
            last = Some(page);
        }
        Ok(())
    }

    /// Makes at most one request, for the pieces that are neither in the cache nor on their way.
    ///
    /// A page counts as on its way only once its request has left the queue, so a narrow query
    /// never waits in the queue of a wide one that wants the same page.
    async fn fetch(
        self: &Arc<Self>,
        store: &Arc<dyn ObjectStore>,
        group: &[PagePiece],
        queue: Option<Queue>,
    ) -> Result<Vec<Fetched>, ReadError> {
        let turn = match queue.map(|queue| self.queues[queue as usize].clone()) {
            Some(queue) => queue.acquire_many_owned(cost(group) as u32).await.ok(),
            None => None,
        };
        let arrivals = join_all(self.claim(store, group, turn)).await;
        arrivals.into_iter().map(|outcome| outcome.map_err(|error| unavailable(&error))?).collect()
    }

    /// The request is a task of its own, since others may wait for it after its caller has gone.
    fn claim(
        self: &Arc<Self>,
        store: &Arc<dyn ObjectStore>,
        group: &[PagePiece],
        turn: Option<OwnedSemaphorePermit>,
    ) -> Vec<Arrival> {
        let (mut arriving, mut arrivals) = (lock(&self.arriving), Vec::<Arrival>::new());
        let mut missing = Vec::new();
        for piece in group {
            match arriving.get(&piece.page()) {
                Some(arrival) if arrivals.last().is_some_and(|last| last.ptr_eq(arrival)) => {}
                Some(arrival) => arrivals.push(arrival.clone()),
                None if self.cache.has(&piece.page()) => {}
                None => missing.push(&piece.wanted),
            }
        }
        let Some(end) = missing.iter().map(|wanted| wanted.bytes.end).max() else {
            return arrivals;
        };
        let (object, mut range) = (missing[0].object.clone(), missing[0].bytes.start..end);
        let mut pages = 0..0;
        if missing.iter().any(|wanted| wanted.is_shared) {
            pages = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
            range = pages.start * PAGE_BYTES..pages.end * PAGE_BYTES;
        }
        let (sender, receiver) = oneshot::channel();
        let arrival = receiver.shared();
        arriving.extend(pages.clone().map(|page| ((object.clone(), page), arrival.clone())));
        arrivals.push(arrival);
        let (reads, store) = (self.clone(), store.clone());
        tokio::spawn(async move {
            let outcome = reads.request(&*store, &object, range.clone()).await;
            drop(turn);
            let release = |reads: &GraphReads| {
                let mut arriving = lock(&reads.arriving);
                pages.clone().for_each(|page| _ = arriving.remove(&(object.clone(), page)));
            };
            let kept = outcome.clone().ok().filter(|_| !pages.is_empty());
            let room = kept.as_ref().map(|it| reads.unwritten.try_acquire_many(it.len() as u32));
            let Some((bytes, Ok(_room))) = kept.zip(room) else {
                release(&reads);
                _ = sender.send(outcome.map(|bytes| (range, bytes)));
                return;
            };
            _ = sender.send(Ok((range, bytes.clone())));
            let (writer, first) = (reads.clone(), (object.clone(), pages.start));
            _ = tokio::task::spawn_blocking(move || writer.cache.write(&first, &bytes)).await;
            release(&reads);
        });
        arrivals
    }

    async fn request(
        &self,
        store: &dyn ObjectStore,
        object: &ObjectId,
        range: Range<u64>,
    ) -> Result<Bytes, ReadError> {
        self.requests.fetch_add(1, Relaxed);
        let (path, options) = (&object.1, GetOptions::new().with_range(Some(range.clone())));
        match async { store.get_opts(path, options).await?.bytes().await }.await {
            Ok(bytes) => {
                self.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
                Ok(bytes)
            }
            Err(object_store::Error::NotFound { .. }) => Err(ReadError::Missing),
            // A range past the end of an object has no error of its own.
            Err(error) => match store.head(path).await {
                Ok(object) if object.size <= range.start => Err(ReadError::Missing),
                _ => Err(unavailable(&error)),
            },
        }
    }
}

impl PagePiece {
    fn page(&self) -> PageId {
        (self.wanted.object.clone(), self.wanted.bytes.start / PAGE_BYTES)
    }

    fn order(&self) -> (&object_store::path::Path, u64) {
        (&self.wanted.object.1, self.wanted.bytes.start)
    }

    /// `bytes` are the object's from `offset` on.
    fn copy(&self, offset: u64, bytes: &[u8], reply: &mut [u8]) -> Result<(), ReadError> {
        let Range { start, end } = self.wanted.bytes;
        let own = bytes.get((start - offset) as usize..(end - offset) as usize);
        let own = own.ok_or(ReadError::Missing)?;
        reply[self.reply_offset..][..own.len()].copy_from_slice(own);
        Ok(())
    }
}

/// Cuts sorted pieces into the groups that one request each will fetch.
fn group(pieces: Vec<PagePiece>) -> Vec<Vec<PagePiece>> {
    let mut groups = Vec::<Vec<PagePiece>>::new();
    for piece in pieces {
        let may_join = |group: &&mut Vec<PagePiece>| {
            let (first, last, next) =
                (&group[0].wanted, &group[group.len() - 1].wanted, &piece.wanted);
            last.object == next.object
                && next.bytes.start <= last.bytes.end + REQUEST_COST_BYTES
                && next.bytes.end <= first.bytes.start + REQUEST_BYTES_MAX
        };
        match groups.last_mut().filter(may_join) {
            Some(group) => group.push(piece),
            None => groups.push(vec![piece]),
        }
    }
    groups
}

fn cost(group: &[PagePiece]) -> u64 {
    REQUEST_COST_BYTES + group[group.len() - 1].wanted.bytes.end - group[0].wanted.bytes.start
}

fn unavailable(error: &dyn std::error::Error) -> ReadError {
    ReadError::Unavailable(with_causes(error))
}
