//! An answer's [sets](contrail_query::sets): read while they grow, kept in checked parts, and hashed
//! as text.
//!
//! Two attempts at a query give the same rows, but not the same blocks. So each attempt has its own
//! objects in the store, and the index that etcd accepts says whose count. Neither a late write by a
//! replaced coordinator nor a recomputation can do harm.
//!
//! A [`Writer`] holds only the newest parts in memory and never waits for a [`Reader`]: one
//! that falls behind reads from the store. A small answer never touches the store at all.

mod beginning;
mod digest;
mod notations;
mod part_store;
mod reader;
mod stored_text;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use contrail_etcd::checksum::INDEX_CONTEXT;
use contrail_query::sets::{self, Block, Malformed, Size};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use crate::beginning::Beginning;
pub use crate::digest::{HASHED_SETS_BYTES_MAX, sha256_of};
pub use crate::notations::{Compact, Json};
pub use crate::part_store::PartStore;
pub use crate::reader::{PartMemory, Reader, Reservation};
use crate::stored_text::TextIndex;
pub use crate::writer::{SpareParts, UNCHARGED_BYTES_MAX, Writer};

/// Up to this size of its text, an answer lies inside its index.
pub const INLINE_BYTES_MAX: usize = 32 << 10;
/// The most that a part has.
const PART_BYTES: usize = 4 << 20;

/// An answer, whole or still growing. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Answer {
    part_store: PartStore,
    contents: watch::Receiver<Contents>,
    /// Stands in for `contents`, if the answer was stored as text.
    text_index: Option<Arc<TextIndex>>,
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
struct Contents {
    parts: Vec<Part>,
    /// The blocks of the last parts, which may not have reached the store yet.
    held: VecDeque<Vec<Block>>,
    /// The blocks after the parts.
    tail: Vec<Block>,
    /// The first row's and the last row's.
    sinks: Option<(u64, u64)>,
    size: Size,
    /// Of all blocks.
    stored_bytes: u64,
    is_whole: bool,
    sha256: Option<String>,
}

/// Whole blocks, in one object of the store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Part {
    hash: [u8; 32],
    /// The highest in this part or an earlier one.
    last_sink: u64,
    /// That of the last row which ends in it, or earlier. Only its writer knows this.
    #[serde(skip)]
    last_whole_sink: Option<u64>,
}

/// All that is needed to read a finished answer. It takes about 40 bytes for each part.
#[derive(Serialize, Deserialize)]
struct Index {
    attempt: u32,
    parts: Vec<Part>,
    tail: Bytes,
    sinks: Option<(u64, u64)>,
    text_bytes: u64,
}

impl Answer {
    /// A finished answer, from the index that [`Writer::store`] gave.
    pub fn open(part_store: PartStore, index: &[u8]) -> Result<Answer, Error> {
        let (hash, body) = index.split_first_chunk::<32>().ok_or(Error::Lost("missing"))?;
        let damaged = |_| Error::Lost("damaged");
        let mut contents = Contents { is_whole: true, ..Contents::default() };
        let (part_store, text_index) = if blake3::derive_key(INDEX_CONTEXT, body) == *hash {
            let Index { attempt, parts, tail, sinks, text_bytes } =
                postcard::from_bytes(body).map_err(damaged)?;
            contents = Contents { parts, tail: Block::split_all(tail)?, sinks, ..contents };
            contents.size.text_bytes = text_bytes;
            (part_store.for_attempt(attempt), None)
        } else if blake3::hash(body) == *hash {
            (part_store, Some(postcard::from_bytes(body).map_err(damaged)?))
        } else {
            return Err(Error::Lost("damaged"));
        };
        Ok(Answer { part_store, contents: watch::channel(contents).1, text_index })
    }

    /// Starts no later than the first block that has a sink above `after`. A [`sets::Cursor`] drops
    /// the rest.
    pub fn read(&self, after: Option<u64>) -> Reader {
        if let Some(index) = &self.text_index {
            return Reader::of_text(self.clone(), index.row_before(after));
        }
        let passed = |part: &Part| Some(part.last_sink) <= after;
        Reader::new(self.clone(), self.contents.borrow().parts.partition_point(passed))
    }

    /// Fails if the [`Reader::part`] of this number cannot be read.
    pub async fn check_part(&self, number: usize) -> Result<(), Error> {
        if let Some(index) = &self.text_index {
            return index.part(&self.part_store, number).await.map(drop);
        }
        let Some(part) = self.contents.borrow().parts.get(number).copied() else { return Ok(()) };
        self.part_store.clone().get(part.hash).await.map(drop)
    }

    /// The sinks of a finished answer's first and last rows, if it has rows.
    pub async fn first_and_last_sinks(&self) -> Result<Option<(u64, u64)>, Error> {
        match &self.text_index {
            Some(index) => index.first_and_last_sinks(&self.part_store).await,
            None => Ok(self.contents.borrow().sinks),
        }
    }

    /// Waits for the SHA-256 of the text of an answer that is being written.
    pub async fn sha256(&self) -> Result<String, Error> {
        let mut contents = self.contents.clone();
        let known = contents.wait_for(|contents| contents.sha256.is_some()).await;
        known.ok().and_then(|contents| contents.sha256.clone()).ok_or(Error::Abandoned)
    }

    /// The length of the text so far, of an answer that is being written.
    pub fn bytes(&self) -> u64 {
        self.contents.borrow().size.text_bytes
    }

    /// The same for its sets.
    pub fn stored_bytes(&self) -> u64 {
        self.contents.borrow().stored_bytes
    }

    /// The canonical text of a whole answer that lies inside its index.
    pub fn small_text(&self) -> Option<Vec<u8>> {
        if let Some(index) = &self.text_index {
            return index.small_text();
        }
        let contents = self.contents.borrow();
        let is_small = contents.is_whole && contents.is_inline();
        is_small.then(|| digest::short_text(&contents.tail, contents.size.text_bytes).ok())?
    }

    pub fn bytes_in_memory(&self) -> usize {
        let contents = self.contents.borrow();
        let blocks = contents.held.iter().flatten().chain(&contents.tail);
        blocks.map(|block| block.bytes().len() + size_of::<Block>()).sum()
    }
}

impl Contents {
    fn is_inline(&self) -> bool {
        self.parts.is_empty() && self.size.text_bytes <= INLINE_BYTES_MAX as u64
    }

    fn index(&self, attempt: u32) -> Result<Vec<u8>, Error> {
        let mut tail = join(&self.tail);
        if tail.len() > INLINE_BYTES_MAX {
            // Many tasks have made a few rows each, and their blocks are mostly headers.
            tail = join(&sets::from_text(&digest::short_text(&self.tail, self.size.text_bytes)?)?);
        }
        let index = Index {
            attempt,
            parts: self.parts.clone(),
            tail,
            sinks: self.sinks,
            text_bytes: self.size.text_bytes,
        };
        let body = postcard::to_stdvec(&index).expect("an index has only plain fields");
        Ok([&blake3::derive_key(INDEX_CONTEXT, &body), body.as_slice()].concat())
    }
}

fn join(blocks: &[Block]) -> Bytes {
    Vec::from_iter(blocks.iter().map(|block| &block.bytes()[..])).concat().into()
}

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Error {
        Error::Lost("malformed")
    }
}
