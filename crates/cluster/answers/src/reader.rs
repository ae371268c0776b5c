//! Follows an answer's text, from memory where it can and from the store where it must.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;

use crate::{Answer, Error, PART_BYTES};

/// The most that one call returns.
const PIECE_BYTES_MAX: usize = 256 << 10;
/// Parts being fetched at once, if there is memory for them.
const FETCHES_MAX: usize = 4;
/// How often a reader or a writer that was refused memory asks again.
pub(crate) const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Pays for the parts that a reader fetches from the store, or a writer sends there.
pub trait PartMemory: Debug + Send + Sync {
    fn try_reserve(&self, bytes: u64) -> Option<Reservation>;
}

/// Dropped when the part's bytes are.
pub type Reservation = Box<dyn Reserved>;

pub trait Reserved: Debug + Send + Sync {}

impl<T: Debug + Send + Sync> Reserved for T {}

struct FetchedPart {
    text: Bytes,
    _reservation: Option<Reservation>,
}

#[derive(Debug)]
pub struct Reader {
    answer: Answer,
    /// Where the text after `ready` begins.
    offset: u64,
    ready: Bytes,
    /// Consecutive parts, from the one that holds `offset`.
    fetches: VecDeque<AbortOnDropHandle<Result<Bytes, Error>>>,
    /// `None` stands for no limit.
    memory: Option<Arc<dyn PartMemory>>,
}

enum Next {
    Text(Bytes),
    Fetching,
    ShortOfMemory,
    Waiting,
    End,
}

impl Reader {
    pub(crate) fn new(answer: Answer, offset: u64) -> Reader {
        Reader { answer, offset, ready: Bytes::new(), fetches: VecDeque::new(), memory: None }
    }

    pub fn charged_to(self, memory: Arc<dyn PartMemory>) -> Reader {
        Reader { memory: Some(memory), ..self }
    }

    /// After an error, this lies in the part that could not be read.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The next bytes, which need not end with a row; `None` only at the end of the whole answer.
    /// Dropping the future loses nothing. After an error the reader must be dropped.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        while self.ready.is_empty() {
            match self.look() {
                Next::Text(text) => self.ready = text,
                Next::Fetching => {
                    let fetched = (&mut self.fetches[0]).await;
                    self.fetches.pop_front();
                    let part = fetched.map_err(|error| Error::Store(error.to_string()))??;
                    self.ready = part.slice((self.offset % PART_BYTES as u64) as usize..);
                }
                Next::ShortOfMemory => tokio::time::sleep(MEMORY_POLL_INTERVAL).await,
                Next::Waiting => self.answer.text.changed().await.map_err(|_| Error::Abandoned)?,
                Next::End => return Ok(None),
            }
            self.offset += self.ready.len() as u64;
        }
        Ok(Some(self.ready.split_to(self.ready.len().min(PIECE_BYTES_MAX))))
    }

    fn look(&mut self) -> Next {
        let text = self.answer.text.borrow_and_update();
        let index = &text.index;
        if let Some(start) = self.offset.checked_sub(index.sealed_bytes) {
            return match index.tail.get(start as usize..).unwrap_or_default() {
                [] if text.whole => Next::End,
                [] => Next::Waiting,
                rest => copy_piece(rest),
            };
        }
        let part = (self.offset / PART_BYTES as u64) as usize;
        let first_held = index.hashes.len() - text.held.len();
        if let Some(held) = part.checked_sub(first_held) {
            return copy_piece(&text.held[held][(self.offset % PART_BYTES as u64) as usize..]);
        }
        for wanted in part + self.fetches.len()..first_held.min(part + FETCHES_MAX) {
            let reserve = |memory: &Arc<dyn PartMemory>| memory.try_reserve(PART_BYTES as u64);
            let _reservation = match self.memory.as_ref().map(reserve) {
                Some(None) => break,
                reservation => reservation.flatten(),
            };
            let fetch = self.answer.part_store.clone().get(wanted, index.hashes[wanted]);
            self.fetches.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                Ok(Bytes::from_owner(FetchedPart { text: fetch.await?, _reservation }))
            })));
        }
        if self.fetches.is_empty() { Next::ShortOfMemory } else { Next::Fetching }
    }
}

impl AsRef<[u8]> for FetchedPart {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// A stalled reader must not keep a part alive that the writer has let go.
fn copy_piece(text: &[u8]) -> Next {
    Next::Text(Bytes::copy_from_slice(&text[..text.len().min(PIECE_BYTES_MAX)]))
}
