//! Turns an answer's blocks into stored parts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use contrail_api::AnswerSummary;
use contrail_query::sets::{Block, Cursor};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::reader::reserve_when_free;
use crate::{
    Answer, Contents, Error, PART_BYTES, Part, PartMemory, PartStore, Reservation, digest,
};

/// A writer holds this much, or has this much text to hash, before it asks for memory.
pub const UNCHARGED_BYTES_MAX: usize = digest::SHORT_TEXT_BYTES as usize;
/// The part that is being filled, the one on its way to the store, and the hasher's.
const CHARGE_BYTES: u64 = 3 * PART_BYTES as u64;
/// The writers that hold the memory may be waiting for workers that this writer's job holds.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(30);
const PUTS_AT_ONCE: usize = 8;

/// Memory that a node's writers borrow, to hold more than one full part each. Then neither a slow
/// store nor a slow reader delays an answer of some hundred megabytes. Cheap to clone.
#[derive(Clone, Debug)]
pub struct SpareParts {
    parts: Arc<Semaphore>,
    pub(crate) large_sets: Arc<Semaphore>,
}

/// Dropping it frees the blocks in memory, even under a stalled reader. Readers then go on from the
/// store if the answer was stored, and fail otherwise.
#[derive(Debug)]
pub struct Writer {
    part_store: PartStore,
    contents: Arc<watch::Sender<Contents>>,
    /// Counts the rows.
    cursor: Cursor,
    tail_bytes: usize,
    /// One for each held part, in the same order.
    puts: VecDeque<AbortOnDropHandle<Result<(), Error>>>,
    put_slots: Arc<Semaphore>,
    /// `None` stands for no limit, or for one that has been paid.
    memory: Option<Arc<dyn PartMemory>>,
    charge: Option<Reservation>,
    spare: SpareParts,
    borrowed: Vec<OwnedSemaphorePermit>,
    /// `None` while the text is short, and once the digest is known.
    hasher: Option<AbortOnDropHandle<Result<(), Error>>>,
    is_stored: bool,
}

impl SpareParts {
    pub fn new(bytes: u64) -> SpareParts {
        let counts = [bytes as usize / PART_BYTES, digest::LARGE_SETS_AT_ONCE];
        let [parts, large_sets] = counts.map(Semaphore::new).map(Arc::new);
        SpareParts { parts, large_sets }
    }

    /// A writer takes at most half of what the others have left, so an endless one starves nobody.
    fn lend(&self, borrowed: usize) -> Option<OwnedSemaphorePermit> {
        let is_fair = borrowed < self.parts.available_permits();
        is_fair.then(|| self.parts.clone().try_acquire_owned().ok())?
    }
}

impl Writer {
    pub fn new(part_store: PartStore, spare: SpareParts) -> Writer {
        Writer {
            part_store,
            contents: Arc::default(),
            cursor: Cursor::default(),
            tail_bytes: 0,
            puts: VecDeque::new(),
            put_slots: Arc::new(Semaphore::new(PUTS_AT_ONCE)),
            memory: None,
            charge: None,
            spare,
            borrowed: Vec::new(),
            hasher: None,
            is_stored: false,
        }
    }

    pub fn charged_to(mut self, memory: Arc<dyn PartMemory>) -> Writer {
        self.memory = Some(memory);
        self
    }

    pub fn answer(&self) -> Answer {
        let (part_store, contents) = (self.part_store.clone(), self.contents.subscribe());
        Answer { part_store, contents, text_index: None }
    }

    /// It waits only for its memory, and while the store is behind. After an error the writer must be
    /// dropped.
    pub async fn append(&mut self, block: Block) -> Result<(), Error> {
        let Some(block) = self.cursor.feed(block)? else { return Ok(()) };
        let (size, block_bytes) = (self.cursor.passed(), block.bytes().len());
        let text_bytes = size.text_bytes.saturating_add(self.cursor.open_text_bytes());
        let is_long =
            text_bytes.max((self.tail_bytes + block_bytes) as u64) > UNCHARGED_BYTES_MAX as u64;
        if is_long && self.hasher.is_none() {
            self.pay().await?;
            self.start_hasher();
        }
        if self.tail_bytes + block_bytes > PART_BYTES {
            self.seal().await?;
        }
        self.tail_bytes += block_bytes;
        self.contents.send_modify(|contents| {
            let sinks = block.header().sinks;
            let (first, last) = contents.sinks.unwrap_or((sinks.first, sinks.last));
            (contents.sinks, contents.size) = (Some((first, last.max(sinks.last))), size);
            contents.stored_bytes += block_bytes as u64;
            // A stalled reader must keep no more alive than the block that it has.
            contents.tail.push(block.detached());
        });
        Ok(())
    }

    /// Tells the readers that no more is coming. A long text's SHA-256 follows with [`Writer::digest`].
    pub fn close(&mut self) -> Result<AnswerSummary, Error> {
        let size = self.cursor.passed();
        let hash = || digest::of_short_text(&self.contents.borrow().tail, size.text_bytes);
        let sha256 = self.hasher.is_none().then(hash).transpose()?;
        self.contents.send_modify(|it| (it.is_whole, it.sha256) = (true, sha256.clone()));
        let (rows, bytes) = (size.rows.into(), size.text_bytes.into());
        Ok(AnswerSummary { rows, bytes, sha256, on_demand: false })
    }

    /// Waits for the SHA-256 of a closed answer's text. It is safe to cancel.
    pub async fn digest(&mut self) -> Result<String, Error> {
        if let Some(hasher) = &mut self.hasher {
            let outcome = hasher.await;
            self.hasher = None;
            outcome.map_err(|error| Error::Store(error.to_string()))??;
        }
        self.contents.borrow().sha256.clone().ok_or(Error::Abandoned)
    }

    /// Waits until the store has every part of a closed answer and its digest is known, and returns
    /// its index.
    pub async fn store(&mut self) -> Result<Vec<u8>, Error> {
        assert!(self.contents.borrow().is_whole, "a short part may only come last");
        if !self.contents.borrow().is_inline() {
            self.seal().await?;
        }
        while !self.puts.is_empty() {
            self.finish_oldest_put().await?;
        }
        self.digest().await?;
        // Whoever keeps the writer any longer must pay for [`Answer::bytes_in_memory`].
        (self.is_stored, self.charge) = (true, None);
        self.contents.borrow().index(self.part_store.attempt())
    }

    pub fn is_stored(&self) -> bool {
        self.is_stored
    }

    /// Whether the store may have parts of an answer that this writer has not finished storing.
    pub fn has_loose_parts(&self) -> bool {
        !self.is_stored && !self.contents.borrow().parts.is_empty()
    }

    /// Deletes what was written of an answer that will not be stored. A part that is still on its way
    /// would outlast the deletion, so those are waited for.
    pub async fn discard(&mut self) -> Result<(), Error> {
        self.hasher = None;
        while !self.puts.is_empty() {
            _ = self.finish_oldest_put().await;
        }
        self.part_store.delete_parts().await
    }

    async fn pay(&mut self) -> Result<(), Error> {
        let Some(memory) = self.memory.take() else { return Ok(()) };
        let reserve = timeout(MEMORY_WAIT_MAX, reserve_when_free(&*memory, CHARGE_BYTES));
        self.charge = Some(reserve.await.map_err(|_| Error::NoMemory)?);
        Ok(())
    }

    fn start_hasher(&mut self) {
        let hash = digest::of_growing(self.answer(), self.spare.large_sets.clone());
        let contents = Arc::downgrade(&self.contents);
        self.hasher = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let sha256 = hash.await?;
            let contents = contents.upgrade().ok_or(Error::Abandoned)?;
            contents.send_modify(|contents| contents.sha256 = Some(sha256));
            Ok(())
        })));
    }

    /// Makes a part of the tail, and starts to store it.
    async fn seal(&mut self) -> Result<(), Error> {
        if !self.puts.is_empty() {
            if let Some(permit) = self.spare.lend(self.borrowed.len()) {
                self.borrowed.push(permit);
            } else {
                self.finish_oldest_put().await?;
                self.contents.send_modify(|contents| drop(contents.held.pop_front()));
            }
        }
        let pieces =
            Vec::from_iter(self.contents.borrow().tail.iter().map(|it| it.bytes().clone()));
        let mut hasher = blake3::Hasher::new();
        pieces.iter().for_each(|piece| _ = hasher.update(piece));
        let (hash, slot) = (hasher.finalize().into(), self.put_slots.clone().acquire_owned());
        let put = self.part_store.clone().put(hash, pieces.into_iter().collect());
        self.puts.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            let _slot = slot.await;
            put.await
        })));
        self.tail_bytes = 0;
        self.contents.send_modify(|Contents { parts, held, tail, sinks, .. }| {
            let whole = tail.iter().map(Block::header).rfind(|header| !header.continues);
            let earlier = parts.last().and_then(|part| part.last_whole_sink);
            let last_whole_sink = whole.map(|header| header.sinks.last).or(earlier);
            parts.push(Part {
                hash,
                last_sink: sinks.map_or(0, |(_, last)| last),
                last_whole_sink,
            });
            held.push_back(std::mem::take(tail));
        });
        // Hashing a part takes milliseconds, and heartbeats share this thread.
        tokio::task::yield_now().await;
        Ok(())
    }

    async fn finish_oldest_put(&mut self) -> Result<(), Error> {
        let put = self.puts.pop_front().expect("a put is under way");
        put.await.map_err(|error| Error::Store(error.to_string()))?
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.contents.send_modify(|contents| match self.is_stored {
            true => contents.held.clear(),
            false => *contents = Contents::default(),
        });
    }
}
