//! Follows an answer's text, from memory where it can and from the store where it must.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;

use crate::{Answer, Error, PART_BYTES};

/// The most that one call returns.
const PIECE_BYTES_MAX: usize = 256 << 10;
/// Parts being fetched at once. With the one being handed out, they are a reader's memory.
const FETCHES_MAX: usize = 4;

#[derive(Debug)]
pub struct Reader {
    answer: Answer,
    /// Where the text after `ready` begins.
    offset: u64,
    ready: Bytes,
    /// Consecutive parts, from the one that holds `offset`.
    fetches: VecDeque<AbortOnDropHandle<Result<Bytes, Error>>>,
}

enum Next {
    Text(Bytes),
    Fetching,
    Waiting,
    End,
}

impl Reader {
    pub(crate) fn new(answer: Answer, offset: u64) -> Reader {
        Reader { answer, offset, ready: Bytes::new(), fetches: VecDeque::new() }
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
                rest => {
                    Next::Text(Bytes::copy_from_slice(&rest[..rest.len().min(PIECE_BYTES_MAX)]))
                }
            };
        }
        let part = (self.offset / PART_BYTES as u64) as usize;
        let first_held = index.hashes.len() - text.held.len();
        if let Some(held) = part.checked_sub(first_held) {
            return Next::Text(text.held[held].slice((self.offset % PART_BYTES as u64) as usize..));
        }
        for wanted in part + self.fetches.len()..first_held.min(part + FETCHES_MAX) {
            let fetch = self.answer.part_store.clone().get(wanted, index.hashes[wanted]);
            self.fetches.push_back(AbortOnDropHandle::new(tokio::spawn(fetch)));
        }
        Next::Fetching
    }
}
