//! Turns an answer's text into stored parts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use contrail_api::AnswerSummary;
use memchr::{memchr, memchr_iter, memrchr};
use sha2::{Digest, Sha256};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::reader::MEMORY_POLL_INTERVAL;
use crate::{
    Answer, Error, INLINE_BYTES_MAX, IndexEntry, PART_BYTES, PartMemory, PartStore, Reservation,
    Text,
};

/// A writer holds this much text before it asks for memory.
pub const UNCHARGED_BYTES_MAX: usize = 128 << 10;
/// The part that is being filled, the one on its way to the store, and that one's compressed copy.
const CHARGE_BYTES: u64 = 3 * PART_BYTES as u64;
/// The writers that hold the memory may be waiting for workers that this writer's job holds.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(30);
const PUTS_AT_ONCE: usize = 8;
/// For the compressed copies of the parts that a node's writers put beyond one each.
pub const COPIES_BYTES_MAX: u64 = 32 << 20;
/// Rows have only digits and a few separators, so they shrink at least by half.
const COPY_BYTES: usize = PART_BYTES / 2;
/// A sink and its tab.
const ROW_HEAD_BYTES_MAX: usize = 21;

/// Memory that a node's writers borrow, to hold more than one full part each. Then neither a slow
/// store nor a slow reader delays an answer of some hundred megabytes. Cheap to clone.
#[derive(Clone, Debug)]
pub struct SpareParts {
    parts: Arc<Semaphore>,
    copies: Arc<Semaphore>,
}

/// Dropping it frees the text in memory, even under a stalled reader. Readers then go on from the
/// store if the answer was stored, and fail otherwise.
#[derive(Debug)]
pub struct Writer {
    part_store: PartStore,
    text: watch::Sender<Text>,
    /// One for each held part, in the same order.
    puts: VecDeque<AbortOnDropHandle<Result<(), Error>>>,
    put_slots: Arc<Semaphore>,
    /// For the one compressed copy that the charge covers.
    own_copy: Arc<Semaphore>,
    /// `None` stands for no limit, or for one that has been paid.
    memory: Option<Arc<dyn PartMemory>>,
    charge: Option<Reservation>,
    spare: SpareParts,
    borrowed: Vec<OwnedSemaphorePermit>,
    rows: u64,
    /// Where the unfinished row begins, and its first bytes.
    row_offset: u64,
    row_head: Vec<u8>,
    /// How many parts begin in that row, and have no entry because its sink is not whole yet.
    unindexed_parts: usize,
    digest: Sha256,
    is_stored: bool,
}

impl SpareParts {
    pub fn new(bytes: u64) -> SpareParts {
        let counts = [bytes as usize / PART_BYTES, COPIES_BYTES_MAX as usize / COPY_BYTES];
        let [parts, copies] = counts.map(Semaphore::new).map(Arc::new);
        SpareParts { parts, copies }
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
            text: watch::Sender::default(),
            puts: VecDeque::new(),
            put_slots: Arc::new(Semaphore::new(PUTS_AT_ONCE)),
            own_copy: Arc::new(Semaphore::new(1)),
            memory: None,
            charge: None,
            spare,
            borrowed: Vec::new(),
            rows: 0,
            row_offset: 0,
            row_head: Vec::new(),
            unindexed_parts: 0,
            digest: Sha256::new(),
            is_stored: false,
        }
    }

    pub fn charged_to(mut self, memory: Arc<dyn PartMemory>) -> Writer {
        self.memory = Some(memory);
        self
    }

    pub fn answer(&self) -> Answer {
        Answer { part_store: self.part_store.clone(), text: self.text.subscribe() }
    }

    /// Takes the next bytes of canonical text, cut anywhere. It waits only for its memory, and while the
    /// store is behind. After an error the writer must be dropped.
    pub async fn append(&mut self, mut rest: &[u8]) -> Result<(), Error> {
        if self.bytes() + rest.len() as u64 > UNCHARGED_BYTES_MAX as u64 {
            self.pay().await?;
        }
        while !rest.is_empty() {
            if self.text.borrow().index.tail.len() == PART_BYTES {
                self.seal().await?;
            }
            let room = PART_BYTES - self.text.borrow().index.tail.len();
            let fitting = rest.split_off(..rest.len().min(room)).expect("it is within the text");
            self.unindexed_parts += usize::from(room == PART_BYTES);
            self.index_rows(fitting);
            self.digest.update(fitting);
            self.text.send_modify(|text| text.index.tail.extend_from_slice(fitting));
            // Hashing a part takes milliseconds, and heartbeats share this thread.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn pay(&mut self) -> Result<(), Error> {
        let Some(memory) = self.memory.take() else { return Ok(()) };
        let reserve = async {
            loop {
                if let Some(reservation) = memory.try_reserve(CHARGE_BYTES) {
                    return reservation;
                }
                sleep(MEMORY_POLL_INTERVAL).await;
            }
        };
        self.charge = Some(timeout(MEMORY_WAIT_MAX, reserve).await.map_err(|_| Error::NoMemory)?);
        Ok(())
    }

    fn bytes(&self) -> u64 {
        self.text.borrow().index.bytes()
    }

    /// `text` comes next, and lies within one part.
    fn index_rows(&mut self, text: &[u8]) {
        let missing = ROW_HEAD_BYTES_MAX - self.row_head.len();
        self.row_head.extend_from_slice(&text[..text.len().min(missing)]);
        let sink = memchr(b'\t', &self.row_head)
            .and_then(|tab| str::from_utf8(&self.row_head[..tab]).ok());
        if let Some(sink) = sink.and_then(|sink| sink.parse().ok()) {
            let entry = IndexEntry { sink, offset: self.row_offset };
            let entries = std::iter::repeat_n(entry, std::mem::take(&mut self.unindexed_parts));
            self.text.send_modify(|text| text.index.entries.extend(entries));
        }
        self.rows += memchr_iter(b'\n', text).count() as u64;
        if let Some(newline) = memrchr(b'\n', text) {
            let row = &text[newline + 1..];
            self.row_offset = self.bytes() + newline as u64 + 1;
            self.row_head = row[..row.len().min(ROW_HEAD_BYTES_MAX)].to_vec();
        }
    }

    /// Tells the readers that no more is coming.
    pub fn close(&mut self) -> AnswerSummary {
        self.text.send_modify(|text| text.whole = true);
        AnswerSummary {
            rows: self.rows.into(),
            bytes: self.bytes().into(),
            sha256: Some(hex::encode(self.digest.clone().finalize())),
            on_demand: false,
        }
    }

    /// Waits until the store has every part of a closed answer, and returns its index.
    pub async fn store(&mut self) -> Result<Vec<u8>, Error> {
        assert!(self.text.borrow().whole, "a short part may only come last");
        if self.bytes() > INLINE_BYTES_MAX as u64 {
            self.seal().await?;
        }
        while !self.puts.is_empty() {
            self.finish_oldest_put().await?;
        }
        // Whoever keeps the writer any longer must pay for [`Answer::bytes_in_memory`].
        (self.is_stored, self.charge) = (true, None);
        Ok(self.text.borrow().index.encode())
    }

    pub fn is_stored(&self) -> bool {
        self.is_stored
    }

    /// Whether the store may have parts of an answer that this writer has not finished storing.
    pub fn has_loose_parts(&self) -> bool {
        !self.is_stored && !self.text.borrow().index.hashes.is_empty()
    }

    /// Deletes what was written of an answer that will not be stored. A part that is still on its way
    /// would outlast the deletion, so those are waited for.
    pub async fn discard(&mut self) -> Result<(), Error> {
        while !self.puts.is_empty() {
            _ = self.finish_oldest_put().await;
        }
        self.part_store.delete_parts().await
    }

    /// Makes a part of the tail, and starts to store it.
    async fn seal(&mut self) -> Result<(), Error> {
        if !self.puts.is_empty() {
            if let Some(permit) = self.spare.lend(self.borrowed.len()) {
                self.borrowed.push(permit);
            } else {
                self.finish_oldest_put().await?;
                self.text.send_modify(|text| drop(text.held.pop_front()));
            }
        }
        let hash = blake3::hash(&self.text.borrow().index.tail);
        self.text.send_modify(|Text { index, held, .. }| {
            let part = Bytes::from(std::mem::take(&mut index.tail).into_boxed_slice());
            let put = self.part_store.clone().put(index.hashes.len(), hash.into(), part.clone());
            let slot = self.put_slots.clone().acquire_owned();
            let [own, spare] = [&self.own_copy, &self.spare.copies].map(Arc::clone);
            self.puts.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let _slot = slot.await;
                let _copy = tokio::select! {
                    biased;
                    own = own.acquire() => own,
                    spare = spare.acquire() => spare,
                };
                put.await
            })));
            index.hashes.push(hash.into());
            index.sealed_bytes += part.len() as u64;
            held.push_back(part);
        });
        Ok(())
    }

    async fn finish_oldest_put(&mut self) -> Result<(), Error> {
        let put = self.puts.pop_front().expect("a put is under way");
        put.await.map_err(|error| Error::Store(error.to_string()))?
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.text.send_modify(|text| match self.is_stored {
            true => text.held.clear(),
            false => *text = Text::default(),
        });
    }
}
