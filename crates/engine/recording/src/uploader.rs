//! Compresses, hashes and stores chunks behind the recorder's back, within a fixed budget.

use std::{
    collections::VecDeque,
    fmt,
    num::NonZero,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use object_store::PutOptions;
use serde::Serialize;
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    Chunk, Error, Listener, Notice,
    buffers::Buffers,
    storage::{Storage, block_on},
    stream::Piece,
    whole::LastManifest,
};

/// The guest waits once this many chunks are on their way, which bounds the recorder's memory at
/// twice as many times 8 MiB. Chunks in a continuous recorder's backlog do not count.
const MAX_CHUNKS_UNDER_WAY: usize = 24;
const MAX_PACKING_THREADS: usize = 8;
/// Compressed chunks that wait for a store that is away. That is over three minutes of a run that
/// stores 100 GB in six hours.
const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// Small chunks count as this, so that their number is bounded too.
const MIN_BACKLOG_CHUNK_BYTES: usize = 16 << 10;
/// Counted from when the recorder can do nothing more without the store. It is longer than a cluster
/// takes to rebuild a lost catalog by itself.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20 * 60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// What a manifest needs to name a chunk: its hash, and two lengths of under 2^28.
const MAX_PIECE_BYTES: u64 = 32 + 4 + 4;

pub(crate) struct Uploader {
    writer: Arc<Writer>,
    under_way: Arc<Semaphore>,
    /// Every chunk that may not be stored yet.
    unsettled: VecDeque<Ticket>,
    buffers: Buffers,
    /// The most that the entries of the manifest's lists take so far.
    listed_bytes: u64,
}

/// What the tasks of one recorder share.
pub(crate) struct Writer {
    pub(crate) storage: Storage,
    /// Only a continuous recorder has one, and only it tries again and keeps a backlog.
    listener: Option<Listener>,
    packing_threads: Semaphore,
    requests: Semaphore,
    backlog_bytes: Semaphore,
    stored_bytes: AtomicU64,
    is_failing: AtomicBool,
    has_run_ended: AtomicBool,
    /// The first failure, after which nothing is tried again.
    failure: OnceLock<Error>,
}

/// Names a chunk before its hash is known. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Ticket(Shared<BoxFuture<'static, Result<Piece, Error>>>);

/// What a store answers to a manifest that it keeps, though it has lost or damaged an earlier chunk.
/// No repeat could mend that, so a continuous recorder goes on to its next length.
pub fn kept_with_damage(reason: impl ToString) -> object_store::Error {
    let source = Error::KeptWithDamage(reason.to_string()).into();
    object_store::Error::Generic { store: "recording", source }
}

impl Uploader {
    pub(crate) fn new(storage: &Storage, listener: Option<Listener>) -> Uploader {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let writer = Writer {
            storage: storage.clone(),
            listener,
            packing_threads: Semaphore::new((cores - 1).clamp(1, MAX_PACKING_THREADS)),
            requests: Semaphore::new(MAX_CHUNKS_UNDER_WAY),
            backlog_bytes: Semaphore::new(MAX_BACKLOG_BYTES),
            stored_bytes: AtomicU64::new(0),
            is_failing: AtomicBool::new(false),
            has_run_ended: AtomicBool::new(false),
            failure: OnceLock::new(),
        };
        Uploader {
            writer: Arc::new(writer),
            under_way: Arc::new(Semaphore::new(MAX_CHUNKS_UNDER_WAY)),
            unsettled: VecDeque::new(),
            buffers: Buffers::default(),
            listed_bytes: 0,
        }
    }

    pub(crate) fn writer(&self) -> &Arc<Writer> {
        &self.writer
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.writer.stored_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn listed_bytes(&self) -> u64 {
        self.listed_bytes
    }

    pub(crate) fn count_chunk_in_manifest(&mut self) {
        self.listed_bytes += MAX_PIECE_BYTES;
    }

    pub(crate) fn count_in_manifest(&mut self, entry: &impl Serialize) {
        self.listed_bytes +=
            postcard::to_stdvec(entry).expect("numbers always encode").len() as u64;
    }

    /// Takes what `buffer` holds, and leaves an empty buffer in its place.
    pub(crate) fn take(&self, buffer: &mut Vec<u8>) -> Bytes {
        self.buffers.lend(std::mem::replace(buffer, self.buffers.empty()))
    }

    pub(crate) fn upload(&mut self, content: Bytes) -> Result<Ticket, Error> {
        let mut slot = block_on(self.under_way.clone().acquire_owned()).ok();
        self.check()?;
        while self.unsettled.pop_front_if(|ticket| ticket.is_settled()).is_some() {}
        let writer = self.writer.clone();
        let task = self.writer.storage.spawn(async move {
            let store = async {
                let len = content.len() as u32;
                let thread = writer.packing_threads.acquire().await;
                let packing = writer.storage.compute(move || Chunk::pack(&content));
                let (chunk, stored) = packing.join().await?;
                drop(thread);
                let mut _backlog = None;
                if writer.listener.is_some() {
                    let bytes = stored.len().max(MIN_BACKLOG_CHUNK_BYTES) as u32;
                    _backlog = writer.backlog_bytes.acquire_many(bytes).await.ok();
                    slot.take();
                }
                writer.put(chunk.name(), stored.into()).await?;
                writer.stored_bytes.fetch_add(chunk.size, Ordering::Relaxed);
                Ok(Piece { chunk, len })
            };
            store.await.map_err(|error| writer.fail(error))
        });
        let ticket = Ticket(task.join().boxed().shared());
        self.unsettled.push_back(ticket.clone());
        Ok(ticket)
    }

    /// Reports the failure of an earlier write, without waiting.
    pub(crate) fn check(&self) -> Result<(), Error> {
        self.writer.failure.get().cloned().map_or(Ok(()), Err)
    }
}

/// A failed recording writes nothing once it has returned, so its caller can clean up after it.
impl Drop for Uploader {
    fn drop(&mut self) {
        self.writer.fail(Error::Cancelled);
        self.unsettled.drain(..).for_each(|ticket| _ = ticket.wait());
    }
}

impl Writer {
    async fn put(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        self.put_unless(name, bytes, || false, || false).await.map(drop)
    }

    /// Gives false if, after a failure, the write `is_replaced`. It may have been stored even so.
    /// Each try tells the store whether it `is_last` of the manifests by then.
    pub(crate) async fn put_unless(
        &self,
        name: String,
        bytes: Bytes,
        is_replaced: impl Fn() -> bool,
        is_last: impl Fn() -> bool,
    ) -> Result<bool, Error> {
        let _request = self.requests.acquire().await;
        let mut began = Instant::now();
        loop {
            if let Some(failure) = self.failure.get() {
                return Err(failure.clone());
            }
            let (path, mut options) = (name.as_str().into(), PutOptions::default());
            if is_last() {
                options.extensions.insert(LastManifest);
            }
            let written = self.storage.store.put_opts(&path, bytes.clone().into(), options).await;
            let Err(cause) = written else { return Ok(true) };
            if let object_store::Error::Generic { source, .. } = &cause
                && let Some(damage @ Error::KeptWithDamage(_)) = source.downcast_ref()
            {
                return Err(damage.clone());
            }
            // Giving up ends the guest and loses the backlog, and the remedy may be hours away.
            if !self.is_waited_for() {
                began = Instant::now();
            }
            let error = Error::store(format!("write {name}"), cause);
            if self.listener.is_none() || began.elapsed() > GIVE_UP_AFTER {
                return Err(error);
            }
            if !self.is_failing.swap(true, Ordering::Relaxed) {
                self.tell(Notice::Retrying(&error));
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            if is_replaced() {
                return Ok(false);
            }
        }
    }

    pub(crate) fn note_end_of_run(&self) {
        self.has_run_ended.store(true, Ordering::Relaxed);
    }

    /// Whether the recorder can do nothing more until the store takes writes again.
    fn is_waited_for(&self) -> bool {
        self.has_run_ended.load(Ordering::Relaxed) || self.backlog_bytes.available_permits() == 0
    }

    pub(crate) fn tell(&self, notice: Notice<'_>) {
        if matches!(notice, Notice::Saved(_) | Notice::KeptWithDamage(_)) {
            self.is_failing.store(false, Ordering::Relaxed);
        }
        self.listener.iter().for_each(|listener| listener(notice));
    }

    /// Ends the recording, and returns the first reason for that.
    pub(crate) fn fail(&self, error: Error) -> Error {
        self.failure.get_or_init(|| error).clone()
    }
}

impl Ticket {
    /// Waits until the chunk is safely stored.
    pub(crate) fn wait(&self) -> Result<Piece, Error> {
        self.0.peek().cloned().unwrap_or_else(|| block_on(self.0.clone()))
    }

    pub(crate) fn is_settled(&self) -> bool {
        // The guest may run inside a task, whose budget would never be renewed.
        tokio::task::unconstrained(self.0.clone()).now_or_never().is_some()
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Ticket({:?})", self.0.peek())
    }
}

#[cfg(test)]
mod tests {
    use object_store::{Extensions, path::Path};

    use super::*;
    use crate::WholeObjects;

    #[derive(Debug)]
    struct Refusing(fn(String) -> object_store::Error);

    impl fmt::Display for Refusing {
        fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a store that refuses every write")
        }
    }

    #[async_trait::async_trait]
    impl WholeObjects for Refusing {
        async fn read(&self, _: &Path, _: &Extensions) -> object_store::Result<Bytes> {
            unreachable!("a writer reads nothing")
        }

        async fn write(&self, path: &Path, _: Bytes) -> object_store::Result<()> {
            Err(self.0(path.to_string()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_token_is_waited_out_while_the_guest_can_run() {
        let expired =
            |path| object_store::Error::Unauthenticated { path, source: "expired".into() };
        is_waited_out_while_the_guest_can_run(Refusing(expired)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn so_is_a_store_that_is_away_for_hours() {
        let away =
            |path: String| object_store::Error::Generic { store: "away", source: path.into() };
        is_waited_out_while_the_guest_can_run(Refusing(away)).await;
    }

    async fn is_waited_out_while_the_guest_can_run(store: Refusing) {
        let uploader = Uploader::new(&Storage::new(store.into_store()), Some(Box::new(|_| {})));
        let mut put = std::pin::pin!(uploader.writer().put("chunk".into(), Bytes::new()));
        assert!(tokio::time::timeout(10 * GIVE_UP_AFTER, &mut put).await.is_err());
        uploader.writer().note_end_of_run();
        assert!(tokio::time::timeout(2 * GIVE_UP_AFTER, put).await.unwrap().is_err());
    }
}
