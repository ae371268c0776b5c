//! Compresses, hashes and stores chunks behind the recorder's back, within a fixed budget.

use std::{collections::VecDeque, num::NonZero, sync::Arc};

use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::{
    Chunk, Error,
    buffers::Buffers,
    storage::{Storage, Task},
    stream::Piece,
};

/// The guest waits once this many chunks are on their way, which bounds the recorder's memory at
/// twice as many times 8 MiB.
const MAX_CHUNKS_UNDER_WAY: usize = 24;
const MAX_PACKING_THREADS: usize = 8;

#[derive(Debug)]
pub(crate) struct Uploader {
    storage: Storage,
    packing_threads: Arc<Semaphore>,
    under_way: VecDeque<Task<Piece>>,
    stored: Vec<Piece>,
    stored_bytes: u64,
    buffers: Buffers,
}

/// Names a chunk before its hash is known.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket(usize);

/// Every chunk that an uploader was given, now safely stored.
#[derive(Debug)]
pub(crate) struct Uploaded(Vec<Piece>);

impl Uploader {
    pub(crate) fn new(storage: &Storage) -> Uploader {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Uploader {
            storage: storage.clone(),
            packing_threads: Arc::new(Semaphore::new((cores - 1).clamp(1, MAX_PACKING_THREADS))),
            under_way: VecDeque::new(),
            stored: Vec::new(),
            stored_bytes: 0,
            buffers: Buffers::default(),
        }
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// Takes what `buffer` holds, and leaves an empty buffer in its place.
    pub(crate) fn take(&self, buffer: &mut Vec<u8>) -> Bytes {
        self.buffers.lend(std::mem::replace(buffer, self.buffers.empty()))
    }

    pub(crate) fn upload(&mut self, content: Bytes) -> Result<Ticket, Error> {
        self.collect(MAX_CHUNKS_UNDER_WAY - 1)?;
        let ticket = Ticket(self.stored.len() + self.under_way.len());
        let (storage, threads) = (self.storage.clone(), self.packing_threads.clone());
        self.under_way.push_back(self.storage.spawn(async move {
            let len = content.len() as u32;
            let thread = threads.acquire().await;
            let (chunk, stored) = storage.compute(move || Chunk::pack(&content)).join().await?;
            drop(thread);
            storage.put(chunk.name(), stored).join().await?;
            Ok(Piece { chunk, len })
        }));
        Ok(ticket)
    }

    /// Reports the failure of an earlier upload, without waiting.
    pub(crate) fn check(&mut self) -> Result<(), Error> {
        self.collect(MAX_CHUNKS_UNDER_WAY)
    }

    pub(crate) fn finish(mut self) -> Result<Uploaded, Error> {
        self.collect(0)?;
        Ok(Uploaded(std::mem::take(&mut self.stored)))
    }

    /// Collects finished uploads in order, and waits until at most `allowed` are left.
    fn collect(&mut self, allowed: usize) -> Result<(), Error> {
        loop {
            let must_wait = self.under_way.len() > allowed;
            let Some(upload) =
                self.under_way.pop_front_if(|upload| must_wait || upload.is_finished())
            else {
                return Ok(());
            };
            let piece = upload.wait()?;
            self.stored_bytes += piece.chunk.size;
            self.stored.push(piece);
        }
    }
}

/// A failed recording writes nothing once it has returned, so its caller can clean up after it.
impl Drop for Uploader {
    fn drop(&mut self) {
        self.under_way.drain(..).for_each(|upload| _ = upload.wait());
    }
}

impl Uploaded {
    pub(crate) fn piece(&self, ticket: Ticket) -> Piece {
        self.0[ticket.0]
    }
}
