//! Compresses, hashes and stores chunks behind the recorder's back, within a fixed budget.

use std::{
    collections::VecDeque,
    fmt,
    num::NonZero,
    pin::pin,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, ready},
};
use serde::Serialize;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{
    Chunk, Error, Notice, Part, PartKind, Saving, Stamp,
    buffers::Buffers,
    chunk::Level,
    storage::{Storage, block_on},
    stream::Piece,
};

/// The guest waits once chunks with this much in them are on their way. With their compressed
/// copies they take at most twice that.
const MAX_BYTES_UNDER_WAY: usize = 192 << 20;
/// Small chunks count as this, so that their number is bounded too.
const MIN_CHUNK_BYTES: usize = 64 << 10;
const MAX_REQUESTS: usize = 24;
const MAX_PACKING_THREADS: usize = 8;
/// What a manifest needs to name a chunk: its hash, and two lengths of under 2^28.
const MAX_PIECE_BYTES: u64 = 32 + 4 + 4;

/// How a recorder bears with a store that falls behind.
#[derive(Clone, Copy)]
pub(crate) struct Slack {
    /// This much may wait for the store once it is compressed, beyond [`MAX_BYTES_UNDER_WAY`].
    pub(crate) backlog_bytes: usize,
    /// After that the guest waits, unless the store has finished no write for this long.
    pub(crate) silence: Duration,
}

pub(crate) struct Uploader {
    writer: Arc<Writer>,
    bytes_under_way: Arc<Semaphore>,
    /// The number of the next save.
    save: u64,
    /// Every chunk that may not be stored yet.
    unsettled: VecDeque<Ticket>,
    buffers: Buffers,
    /// The most that the entries of the manifest's lists take so far.
    listed_bytes: u64,
    /// How many of those bytes later manifests leave out.
    dropped_bytes: u64,
    /// For the chunks that follow.
    pub(crate) stamp: Option<Stamp>,
}

/// What the tasks of one recorder share.
pub(crate) struct Writer {
    pub(crate) storage: Storage,
    /// Set if the run is saved as it goes.
    saving: Option<Saving>,
    packing_threads: Semaphore,
    requests: Semaphore,
    backlog_bytes: Arc<Semaphore>,
    max_silence: Duration,
    /// When the store last finished a write, or got a chunk while it had none.
    silent_since: Mutex<Instant>,
    /// Whether the listener has heard of a write that is still overdue.
    has_warned: AtomicBool,
    stored_bytes: AtomicU64,
    /// Why the recording must end before the run does.
    early_end: OnceLock<Error>,
    /// The first failure that lost a write. Nothing is written after it.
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

impl Slack {
    /// For traffic that can wait.
    pub(crate) const NONE: Slack = Slack { backlog_bytes: 0, silence: Duration::MAX };
}

impl Uploader {
    pub(crate) fn new(storage: &Storage, saving: Option<Saving>, slack: Slack) -> Uploader {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let writer = Writer {
            storage: storage.clone(),
            saving,
            packing_threads: Semaphore::new((cores - 1).clamp(1, MAX_PACKING_THREADS)),
            requests: Semaphore::new(MAX_REQUESTS),
            backlog_bytes: Arc::new(Semaphore::new(slack.backlog_bytes)),
            max_silence: slack.silence,
            silent_since: Mutex::new(Instant::now()),
            has_warned: AtomicBool::new(false),
            stored_bytes: AtomicU64::new(0),
            early_end: OnceLock::new(),
            failure: OnceLock::new(),
        };
        Uploader {
            writer: Arc::new(writer),
            bytes_under_way: Arc::new(Semaphore::new(MAX_BYTES_UNDER_WAY)),
            save: 0,
            unsettled: VecDeque::new(),
            buffers: Buffers::default(),
            listed_bytes: 0,
            dropped_bytes: 0,
            stamp: None,
        }
    }

    /// For a guest that is not being recorded. It stores nothing, and asks for no end.
    pub(crate) fn discarding(storage: &Storage) -> Uploader {
        let uploader = Uploader::new(storage, None, Slack::NONE);
        _ = uploader.writer.failure.set(Error::Cancelled);
        uploader
    }

    pub(crate) fn writer(&self) -> &Arc<Writer> {
        &self.writer
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.writer.stored_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn listed_bytes(&self) -> u64 {
        self.listed_bytes - self.dropped_bytes
    }

    /// Including what manifests no longer list.
    pub(crate) fn ever_listed_bytes(&self) -> u64 {
        self.listed_bytes
    }

    /// `bytes` is the total so far.
    pub(crate) fn count_as_dropped(&mut self, bytes: u64) {
        self.dropped_bytes = bytes;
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

    /// Gives the number of the save that has just been drafted. Further chunks belong to the next.
    pub(crate) fn end_save(&mut self) -> u64 {
        self.save += 1;
        self.save - 1
    }

    /// A failure shows in the ticket and in [`check`](Self::check), so it leaves no writer half way.
    pub(crate) fn upload(&mut self, content: Bytes) -> Ticket {
        self.upload_as(content, self.stamp, Level::Usual)
    }

    pub(crate) fn upload_as(
        &mut self,
        content: Bytes,
        stamp: Option<Stamp>,
        level: Level,
    ) -> Ticket {
        // A tail is made every second, and is soon replaced.
        let level = if matches!(stamp, Some(Stamp::Copy(_))) { Level::Quick } else { level };
        let room =
            match self.writer.check_failure().and_then(|()| self.wait_for_room(content.len())) {
                Ok(room) => room,
                Err(error) => return Ticket(ready(Err(self.writer.fail(error))).boxed().shared()),
            };
        let part = Part { kind: PartKind::Chunk, save: self.save };
        while self.unsettled.pop_front_if(|ticket| ticket.is_settled()).is_some() {}
        if self.unsettled.is_empty() {
            self.writer.end_silence();
        }
        let writer = self.writer.clone();
        let task = self.writer.storage.spawn(async move {
            let store = async {
                let len = content.len() as u32;
                let thread = writer.packing_threads.acquire().await;
                let packing = writer.storage.compute(move || Chunk::pack(&content, stamp, level));
                let (chunk, stored) = packing.join().await?;
                drop(thread);
                let bytes = stored.len().max(MIN_CHUNK_BYTES) as u32;
                let in_backlog = writer.backlog_bytes.clone().try_acquire_many_owned(bytes);
                let _room = in_backlog.unwrap_or(room);
                writer.put(&chunk.name(), stored.into(), part).await?;
                writer.stored_bytes.fetch_add(chunk.size, Ordering::Relaxed);
                Ok(Piece { chunk, len })
            };
            store.await.map_err(|error| writer.fail(error))
        });
        let ticket = Ticket(task.join().boxed().shared());
        self.unsettled.push_back(ticket.clone());
        ticket
    }

    fn wait_for_room(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let (budget, bytes) = (self.bytes_under_way.clone(), bytes.max(MIN_CHUNK_BYTES) as u32);
        if let Ok(room) = budget.clone().try_acquire_many_owned(bytes) {
            return Ok(room);
        }
        let writer = self.writer.clone();
        let wait = async move {
            let mut room = pin!(budget.acquire_many_owned(bytes));
            while let Some(left) = writer.max_silence.checked_sub(writer.silence()) {
                if let Ok(room) = timeout(left, &mut room).await {
                    return Ok(room.expect("the budget is never closed"));
                }
            }
            Err(writer.no_answer())
        };
        self.writer.storage.spawn(wait).wait()
    }

    /// Fails if the recording must end. It does not wait.
    #[inline]
    pub(crate) fn check(&self) -> Result<(), Error> {
        self.writer.early_end.get().cloned().map_or(Ok(()), Err)
    }
}

/// A failed recording writes nothing once it has returned, so its caller can clean up after it.
impl Drop for Uploader {
    fn drop(&mut self) {
        _ = self.writer.failure.set(Error::Cancelled);
        self.unsettled.drain(..).for_each(|ticket| _ = ticket.wait());
    }
}

impl Writer {
    /// If the disk refuses a write, the recording ends early, and the reserve makes room for its end.
    pub(crate) async fn put(&self, name: &str, bytes: Bytes, part: Part) -> Result<(), Error> {
        let _request = self.requests.acquire().await;
        self.check_failure()?;
        let reserve = self.saving.as_ref().and_then(|saving| saving.reserve.as_ref());
        match (self.put_once(name, bytes.clone(), part).await, reserve) {
            (Err(error @ Error::Store { .. }), Some(reserve)) => {
                reserve.release();
                self.end_early(error);
                self.put_once(name, bytes, part).await
            }
            (outcome, _) => outcome,
        }
    }

    async fn put_once(&self, name: &str, bytes: Bytes, part: Part) -> Result<(), Error> {
        let path = name.into();
        let written =
            self.watch(self.storage.store.put_opts(&path, bytes.into(), part.into())).await;
        let Err(cause) = written else { return Ok(()) };
        if let object_store::Error::Generic { source, .. } = &cause
            && let Some(damage @ Error::KeptWithDamage(_)) = source.downcast_ref()
        {
            return Err(damage.clone());
        }
        Err(Error::store(format!("write {name}"), cause))
    }

    /// Warns of a write that hangs. A quiet guest might not miss the disk for a day.
    async fn watch<T>(&self, mut write: BoxFuture<'_, T>) -> T {
        let outcome = match timeout(self.max_silence, &mut write).await {
            Ok(outcome) => outcome,
            Err(_) if self.has_warned.swap(true, Ordering::Relaxed) => write.await,
            Err(_) => {
                self.tell_unless_ended(Notice::NotSaved(&self.no_answer()));
                write.inspect(|_| self.has_warned.store(false, Ordering::Relaxed)).await
            }
        };
        self.end_silence();
        outcome
    }

    fn silence(&self) -> Duration {
        self.silent_since.lock().expect("no holder panics").elapsed()
    }

    fn end_silence(&self) {
        *self.silent_since.lock().expect("no holder panics") = Instant::now();
    }

    fn no_answer(&self) -> Error {
        Error::store("save the run", format!("the disk has not answered in {:?}", self.max_silence))
    }

    pub(crate) fn check_failure(&self) -> Result<(), Error> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(crate) fn tell(&self, notice: Notice<'_>) {
        self.saving.iter().for_each(|saving| (saving.listener)(notice));
    }

    pub(crate) fn tell_unless_ended(&self, notice: Notice<'_>) {
        if self.early_end.get().is_none() {
            self.tell(notice);
        }
    }

    /// Has the recorder save what there is, and record no more. Returns the first reason for that.
    pub(crate) fn end_early(&self, reason: Error) -> Error {
        if self.early_end.set(reason.clone()).is_ok() {
            self.tell(Notice::EndedEarly(&reason));
        }
        self.early_end.get().cloned().unwrap_or(reason)
    }

    /// Ends the recording at its last save, and returns the first reason for that.
    pub(crate) fn fail(&self, error: Error) -> Error {
        match self.failure.set(error.clone()) {
            Ok(()) => self.end_early(error),
            Err(error) => self.failure.get().cloned().unwrap_or(error),
        }
    }
}

impl Ticket {
    /// Waits until the chunk is safely stored.
    pub(crate) fn wait(&self) -> Result<Piece, Error> {
        self.0.peek().cloned().unwrap_or_else(|| block_on(self.0.clone()))
    }

    fn is_settled(&self) -> bool {
        // The guest may run inside a task, whose budget would never be renewed.
        tokio::task::unconstrained(self.0.clone()).now_or_never().is_some()
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Ticket({:?})", self.0.peek())
    }
}
