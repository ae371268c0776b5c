//! Turns rows into text, and text into stored parts.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use contrail_api::AnswerSummary;
use contrail_query::{Lines, Row, write_runs};
use sha2::{Digest, Sha256};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::{Answer, Error, INLINE_BYTES_MAX, IndexEntry, PART_BYTES, PartStore, Text};

/// An answer of up to this many parts reaches its readers even while the store is stalled.
pub(crate) const PARTS_HELD_MAX: usize = 8;
const PUTS_AT_ONCE: usize = 8;
/// A longer row is written this many runs at a time, so that its thread is never held for long.
pub(crate) const RUNS_AT_ONCE: usize = 1 << 19;

/// Memory that a node's writers borrow, to hold more parts than their own few. Then neither a slow
/// store nor a slow reader delays an answer of some hundred megabytes. Cheap to clone.
#[derive(Clone, Debug)]
pub struct SpareParts(Arc<Semaphore>);

/// Dropping it frees the text in memory, even under a stalled reader. Readers then go on from the
/// store if the answer was stored, and fail otherwise.
#[derive(Debug)]
pub struct Writer {
    part_store: PartStore,
    text: watch::Sender<Text>,
    /// One for each held part, in the same order.
    puts: VecDeque<AbortOnDropHandle<Result<(), Error>>>,
    put_slots: Arc<Semaphore>,
    spare: SpareParts,
    borrowed: Vec<OwnedSemaphorePermit>,
    bytes_max: u64,
    rows: u64,
    last_sink: Option<u64>,
    /// Where the first part begins that has no entry yet.
    unmarked_part: u64,
    digest: Sha256,
    is_stored: bool,
}

impl SpareParts {
    pub fn new(bytes: u64) -> SpareParts {
        SpareParts(Arc::new(Semaphore::new(bytes as usize / PART_BYTES)))
    }

    /// A writer takes at most half of what the others have left, so an endless one starves nobody.
    fn lend(&self, borrowed: usize) -> Option<OwnedSemaphorePermit> {
        let is_fair = borrowed < self.0.available_permits();
        is_fair.then(|| self.0.clone().try_acquire_owned().ok())?
    }
}

impl Writer {
    pub fn new(part_store: PartStore, bytes_max: u64, spare: SpareParts) -> Writer {
        Writer {
            part_store,
            text: watch::Sender::default(),
            puts: VecDeque::new(),
            put_slots: Arc::new(Semaphore::new(PUTS_AT_ONCE)),
            spare,
            borrowed: Vec::new(),
            bytes_max,
            rows: 0,
            last_sink: None,
            unmarked_part: 0,
            digest: Sha256::new(),
            is_stored: false,
        }
    }

    pub fn answer(&self) -> Answer {
        Answer { part_store: self.part_store.clone(), text: self.text.subscribe() }
    }

    /// Waits only while the store is behind. After an error the writer must be dropped.
    pub async fn append(&mut self, rows: &[Row]) -> Result<(), Error> {
        let is_long = |row: &Row| row.sources.len() > RUNS_AT_ONCE;
        for batch in rows.chunk_by(|one, next| !is_long(one) && !is_long(next)) {
            match batch {
                [row] if is_long(row) => self.append_long(row).await?,
                _ => self.append_short(batch).await?,
            }
        }
        Ok(())
    }

    async fn append_short(&mut self, rows: &[Row]) -> Result<(), Error> {
        let (start, mut lines) = (self.bytes(), Lines::default());
        for row in rows {
            let entry = self.begin_row(row.sink, start + lines.text.len() as u64);
            lines.push(row);
            self.reach(entry, start + lines.text.len() as u64)?;
        }
        self.write(&lines.text).await
    }

    async fn append_long(&mut self, row: &Row) -> Result<(), Error> {
        let entry = self.begin_row(row.sink, self.bytes());
        let (mut text, mut separator) = (row.sink.to_string().into_bytes(), b'\t');
        let mut stretches = row.sources.chunks(RUNS_AT_ONCE).peekable();
        while let Some(runs) = stretches.next() {
            write_runs(std::mem::replace(&mut separator, b','), runs.iter().copied(), &mut text);
            text.extend(stretches.peek().is_none().then_some(b'\n'));
            self.reach(entry, self.bytes() + text.len() as u64)?;
            self.write(&text).await?;
            text.clear();
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn bytes(&self) -> u64 {
        self.text.borrow().index.bytes()
    }

    fn begin_row(&mut self, sink: u64, offset: u64) -> IndexEntry {
        assert!(self.last_sink < Some(sink), "rows must ascend, or cursors would skip");
        (self.last_sink, self.rows) = (Some(sink), self.rows + 1);
        IndexEntry { sink, offset }
    }

    /// Notes that the row at `entry` goes at least as far as `end`.
    fn reach(&mut self, entry: IndexEntry, end: u64) -> Result<(), Error> {
        if end > self.bytes_max {
            return Err(Error::TooLarge(self.bytes_max));
        }
        while self.unmarked_part < end {
            self.text.send_modify(|text| text.index.entries.push(entry));
            self.unmarked_part += PART_BYTES as u64;
        }
        Ok(())
    }

    async fn write(&mut self, mut rest: &[u8]) -> Result<(), Error> {
        self.digest.update(rest);
        while !rest.is_empty() {
            if self.text.borrow().index.tail.len() == PART_BYTES {
                self.seal().await?;
            }
            self.text.send_modify(|text| {
                let fitting;
                (fitting, rest) = rest.split_at(rest.len().min(PART_BYTES - text.index.tail.len()));
                text.index.tail.extend_from_slice(fitting);
            });
        }
        Ok(())
    }

    /// Tells the readers that no more is coming.
    pub fn close(&mut self) -> AnswerSummary {
        self.text.send_modify(|text| text.whole = true);
        AnswerSummary {
            rows: self.rows.into(),
            bytes: self.bytes().into(),
            sha256: hex::encode(self.digest.clone().finalize()),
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
        self.is_stored = true;
        Ok(self.text.borrow().index.encode())
    }

    /// Makes a part of the tail, and starts to store it.
    async fn seal(&mut self) -> Result<(), Error> {
        if self.puts.len() >= PARTS_HELD_MAX {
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
            let put = self.part_store.clone().put(index.hashes.len(), part.clone());
            let slot = self.put_slots.clone().acquire_owned();
            self.puts.push_back(AbortOnDropHandle::new(tokio::spawn(async {
                let _slot = slot.await;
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
