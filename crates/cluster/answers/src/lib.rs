//! An answer's canonical text: read while it grows, kept in checked parts, resumed by cursor.
//!
//! The text is a pure function of the recording and the query, and is cut at fixed offsets. So
//! every attempt at a query writes the same text under the same names, and neither a late write
//! by a replaced coordinator nor a recomputation can do harm.
//!
//! A [`Writer`] holds only the newest parts in memory and never waits for a [`Reader`]: one
//! that falls behind reads from the store. A small answer never touches the store at all.

mod compact;
mod cursor;
mod json;
mod part_store;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use crate::compact::{Compactor, Expander, MalformedRow};
pub use crate::cursor::{Cursor, RowsThrough, last_sink_in};
pub use crate::json::JsonRows;
pub use crate::part_store::PartStore;
pub use crate::reader::{PartMemory, Reader, Reservation};
pub use crate::writer::{COPIES_BYTES_MAX, SpareParts, UNCHARGED_BYTES_MAX, Writer};

/// Up to this size, an answer lies inside its index.
pub const INLINE_BYTES_MAX: usize = 32 << 10;
const PART_BYTES: usize = 4 << 20;

/// An answer, whole or still growing. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Answer {
    part_store: PartStore,
    text: watch::Receiver<Text>,
}

/// All that is needed to read a finished answer. It takes about 48 bytes for each part.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Index {
    /// Of the parts in the store. All but the last are full.
    hashes: Vec<[u8; 32]>,
    /// For each part, and for the tail, the row that holds its first byte.
    entries: Vec<IndexEntry>,
    /// The length of the parts together.
    sealed_bytes: u64,
    /// The text after the parts.
    tail: Vec<u8>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Only computing it again will help.
    #[error("the stored answer is {0}")]
    Lost(&'static str),
    #[error("the answer cannot be kept, because the store is full; select less, or make room")]
    StoreFull,
    #[error("this node has no memory for another large answer")]
    NoMemory,
    #[error("the store failed: {0}")]
    Store(String),
    #[error("the answer's writer stopped before its end")]
    Abandoned,
}

#[derive(Debug, Default)]
struct Text {
    index: Index,
    /// The last parts of the index, which may not have reached the store yet.
    held: VecDeque<Bytes>,
    whole: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct IndexEntry {
    sink: u64,
    /// Where the row begins.
    offset: u64,
}

impl Answer {
    /// A finished answer, from the index that [`Writer::store`] gave.
    pub fn open(part_store: PartStore, index: &[u8]) -> Result<Answer, Error> {
        let (hash, body) = index.split_first_chunk::<32>().ok_or(Error::Lost("missing"))?;
        let index = postcard::from_bytes(body).ok().filter(|_| blake3::hash(body) == *hash);
        let index = index.ok_or(Error::Lost("damaged"))?;
        let (_, text) = watch::channel(Text { index, held: VecDeque::new(), whole: true });
        Ok(Answer { part_store, text })
    }

    /// Starts at the beginning of a row, no later than the first whose sink is above `after`.
    /// A [`Cursor`] drops the rest.
    pub fn read(&self, after: Option<u64>) -> Reader {
        let text = self.text.borrow();
        let entries = &text.index.entries;
        let passed = entries.partition_point(|entry| Some(entry.sink) <= after);
        Reader::new(self.clone(), entries[..passed].last().map_or(0, |mark| mark.offset))
    }

    /// Starts at a [`Reader::offset`], which may be within a row.
    pub fn read_at(&self, offset: u64) -> Reader {
        Reader::new(self.clone(), offset)
    }

    /// The sinks of a finished answer's first and last rows, if it has rows. It may fetch one part.
    pub async fn first_and_last_sinks(&self) -> Result<Option<(u64, u64)>, Error> {
        let (first, last_entry, tail, last_part) = {
            let Index { hashes, entries, tail, .. } = &self.text.borrow().index;
            let Some((first, last)) = entries.first().zip(entries.last()) else { return Ok(None) };
            (first.sink, last.sink, tail.clone(), hashes.iter().copied().enumerate().next_back())
        };
        let end = match last_part {
            Some((part, hash)) => self.part_store.clone().get(part, hash).await?,
            None => tail.into(),
        };
        Ok(Some((first, last_sink_in(&end).unwrap_or(last_entry))))
    }

    /// The length of the text so far.
    pub fn bytes(&self) -> u64 {
        self.text.borrow().index.bytes()
    }

    pub fn bytes_in_memory(&self) -> usize {
        let text = self.text.borrow();
        text.held.iter().map(Bytes::len).sum::<usize>() + text.index.tail.capacity()
    }
}

impl Index {
    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("an index has only plain fields");
        [blake3::hash(&body).as_bytes(), body.as_slice()].concat()
    }

    fn bytes(&self) -> u64 {
        self.sealed_bytes + self.tail.len() as u64
    }
}
