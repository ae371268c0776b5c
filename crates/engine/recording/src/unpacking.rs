//! Unpacks a checkpoint's chunks ahead of its readers, once for all of them.
//!
//! Most of a restore is decompression. The cores of one node start neighbouring epochs together, so
//! several read the same key at the same moment. And an epoch that is taken over late finds idle
//! cores, which can unpack side by side.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    sync::{Arc, Mutex, Weak},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};

use crate::{
    Chunk, Error,
    buffers::Buffers,
    storage::{Storage, Task, block_on},
    stream::Piece,
};

/// How many chunks a reader has unpacked or being unpacked, besides the one that it reads.
pub(crate) const CHUNKS_UNPACKED_AHEAD: usize = 3;

/// Where the readers of one recording meet. It holds nothing once they are gone.
#[derive(Debug, Default)]
pub(crate) struct Meeting(Mutex<Weak<Common>>);

/// One reader's chunks, in the order in which it will take them.
pub(crate) struct Unpacker {
    storage: Storage,
    common: Arc<Common>,
    /// A request that has become needless is kept, since another reader's may be waiting on it.
    unpacking: VecDeque<(Shared<Unpacking>, Option<Task<Bytes>>)>,
    fetching: VecDeque<(Piece, Task<Bytes>)>,
    later: std::vec::IntoIter<Piece>,
}

#[derive(Default)]
struct Common {
    under_way: Mutex<HashMap<(Chunk, u32), WeakShared<Unpacking>>>,
    buffers: Buffers,
}

type Unpacking = BoxFuture<'static, Result<Bytes, Error>>;

impl Unpacker {
    /// Starts to fetch `pieces`.
    pub(crate) fn new(storage: &Storage, meeting: &Meeting, pieces: Vec<Piece>) -> Unpacker {
        let mut place = meeting.0.lock().expect("no holder panics");
        let common = place.upgrade().unwrap_or_default();
        *place = Arc::downgrade(&common);
        drop(place);

        let mut later = pieces.into_iter();
        let first = later.by_ref().take(storage.requests_at_once);
        let fetching = first.map(|piece| (piece, storage.fetch_in_bulk(piece.chunk))).collect();
        let storage = storage.clone();
        let mut unpacker =
            Unpacker { storage, common, unpacking: VecDeque::new(), fetching, later };
        (0..CHUNKS_UNPACKED_AHEAD).for_each(|_| unpacker.unpack_next());
        unpacker
    }

    /// Waits for the next chunk, if there is one.
    pub(crate) fn take(&mut self) -> Option<Result<Bytes, Error>> {
        self.unpack_next();
        let (unpacking, _request) = self.unpacking.pop_front()?;
        let unpacked = block_on(unpacking);
        let request = |piece: Piece| (piece, self.storage.fetch_in_bulk(piece.chunk));
        self.fetching.extend(self.later.next().map(request));
        Some(unpacked)
    }

    fn unpack_next(&mut self) {
        let Some((Piece { chunk, len }, request)) = self.fetching.pop_front() else { return };
        let mut under_way = self.common.under_way.lock().expect("no holder panics");
        under_way.retain(|_, unpacking| unpacking.upgrade().is_some());
        if let Some(unpacking) = under_way.get(&(chunk, len)).and_then(WeakShared::upgrade) {
            return self.unpacking.push_back((unpacking, Some(request)));
        }
        let (storage, buffers) = (self.storage.clone(), self.common.buffers.clone());
        // Allocated here, it is of use to this thread's epoch once the restore has freed it.
        let mut content = buffers.empty();
        content.reserve_exact(len as usize);
        let task = self.storage.spawn(async move {
            let stored = request.join().await?;
            let unpack = move || {
                chunk.unpack(&stored, len, &mut content)?;
                Ok(buffers.lend(content))
            };
            storage.compute(unpack).join().await
        });
        let unpacking = task.join().boxed().shared();
        under_way.extend(unpacking.downgrade().map(|weak| ((chunk, len), weak)));
        self.unpacking.push_back((unpacking, None));
    }
}

impl fmt::Debug for Unpacker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Unpacker({} under way)", self.unpacking.len() + self.fetching.len())
    }
}
