//! The SHA-256 of an answer's canonical text, which nobody holds.
//!
//! The text can be a thousand times longer than the sets, and one core hashes about 2 GB a second. So
//! the hasher is just another reader of the answer, and holds back neither the writer nor the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use contrail_query::sets::{Block, Canonical, Cursor, Malformed, Speller};
use sha2::{Digest, Sha256};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;

use crate::{Answer, Error, Reader};

/// A shorter text is hashed at its end, on the spot, in a fifth of a millisecond.
pub(crate) const SHORT_TEXT_BYTES: u64 = 128 << 10;
/// For the large shared sets that a node's hashers hold.
pub const HASHED_SETS_BYTES_MAX: u64 = LARGE_SETS_AT_ONCE as u64 * (16 << 20);
pub(crate) const LARGE_SETS_AT_ONCE: usize = 2;
/// A hasher that holds more needs one of those places.
const OWN_BYTES: usize = 5 << 20;
/// It keeps that for so long while others wait.
const TURN: Duration = Duration::from_millis(500);
const KEPT_TEXT_BYTES: usize = 3 << 20;
/// One thread spells this much while another hashes the piece before.
const PIECE_BYTES: usize = 1 << 20;
const MISCOUNTED: Malformed = Malformed("the blocks miscount their text");

/// The text of a growing answer, in pieces.
struct Text<'a> {
    answer: &'a Answer,
    large_sets: &'a Semaphore,
    reader: Reader,
    cursor: Cursor,
    spelling: Option<Spelling>,
    /// How much more text the blocks so far say that they have.
    claimed_bytes: u64,
    /// With the start of its turn.
    place: Option<(SemaphorePermit<'a>, Instant)>,
}

/// What a spelling thread works on.
struct Spelling {
    speller: Speller,
    text: Vec<u8>,
    has_more: bool,
}

/// The SHA-256 of an answer whose text fits in memory.
pub fn sha256_of(blocks: &[Block]) -> Result<String, Error> {
    of_short_text(blocks, blocks.iter().map(|block| block.header().text_bytes).sum())
}

pub(crate) fn of_short_text(blocks: &[Block], text_bytes: u64) -> Result<String, Error> {
    Ok(hex::encode(Sha256::digest(short_text(blocks, text_bytes)?)))
}

/// An executor wrote the blocks, so the length that they claim is only believed as far as this.
pub(crate) fn short_text(blocks: &[Block], text_bytes: u64) -> Result<Vec<u8>, Malformed> {
    let (mut speller, mut text) = (Speller::<Canonical>::new(0), Vec::new());
    for block in blocks {
        speller.push(block)?;
        if speller.spell(&mut text, text_bytes as usize + 1) {
            return Err(MISCOUNTED);
        }
    }
    (text.len() as u64 == text_bytes).then_some(text).ok_or(MISCOUNTED)
}

/// Follows `answer` to its end.
pub(crate) async fn of_growing(
    answer: Answer,
    large_sets: Arc<Semaphore>,
) -> Result<String, Error> {
    let mut text = Text::after(None, &answer, &large_sets);
    let (mut hashing, mut hashed_bytes) = (spawn_blocking(|| (Sha256::new(), Vec::new())), 0);
    let mut spare = Vec::new();
    loop {
        let (mut piece, mut digest);
        piece = text.next_piece(spare).await?;
        (digest, spare) = hashing.await.map_err(failed)?;
        hashed_bytes += piece.len() as u64;
        if piece.is_empty() {
            let sha256 = (hashed_bytes == answer.bytes()).then(|| hex::encode(digest.finalize()));
            return sha256.ok_or(MISCOUNTED.into());
        }
        hashing = spawn_blocking(move || {
            digest.update(&piece);
            piece.clear();
            (digest, piece)
        });
    }
}

impl<'a> Text<'a> {
    fn after(sink: Option<u64>, answer: &'a Answer, large_sets: &'a Semaphore) -> Text<'a> {
        let (reader, cursor) = (answer.read(sink), Cursor::between(sink, None));
        Text { answer, large_sets, reader, cursor, spelling: None, claimed_bytes: 0, place: None }
    }

    /// Fills the empty `buffer`, which stays so only at the end.
    async fn next_piece(&mut self, buffer: Vec<u8>) -> Result<Vec<u8>, Error> {
        let mut spelling = Spelling { text: buffer, ..self.spelling.take().unwrap_or_default() };
        loop {
            let block = if spelling.has_more { None } else { self.next_block().await? };
            if block.is_none() && !spelling.has_more {
                break;
            }
            spelling = spawn_blocking(move || spelling.go_on(block)).await.map_err(failed)??;
            if self.place.is_some() && !spelling.has_more && self.cursor.open_text_bytes() == 0 {
                // The next row may be long in coming, and needs none of this set.
                spelling.speller = Speller::new(KEPT_TEXT_BYTES);
            }
            if spelling.speller.memory_bytes() <= OWN_BYTES {
                self.place = None;
            } else if self.place.is_none() {
                let permit = self.large_sets.acquire().await.ok();
                self.place = permit.map(|permit| (permit, Instant::now()));
            }
            if spelling.has_more {
                break;
            }
        }
        let mut piece = std::mem::take(&mut self.spelling.insert(spelling).text);
        self.claimed_bytes =
            self.claimed_bytes.checked_sub(piece.len() as u64).ok_or(MISCOUNTED)?;
        self.pass_place_on(&mut piece);
        Ok(piece)
    }

    async fn next_block(&mut self) -> Result<Option<Block>, Error> {
        while let Some(block) = self.reader.next().await? {
            if let Some(block) = self.cursor.feed(block)? {
                self.claimed_bytes = self.claimed_bytes.saturating_add(block.header().text_bytes);
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    /// If its turn is over and another waits, drops the set, and the last row that begins in `piece`. It then reads
    /// the answer again from that row.
    fn pass_place_on(&mut self, piece: &mut Vec<u8>) {
        if self.place.as_ref().is_some_and(|(_, since)| since.elapsed() >= TURN)
            && let Some((start, sink)) = last_row_in(piece)
        {
            self.place = None;
            match self.large_sets.try_acquire() {
                Ok(permit) => self.place = Some((permit, Instant::now())),
                Err(_) => {
                    piece.truncate(start);
                    *self = Text::after(sink.checked_sub(1), self.answer, self.large_sets);
                }
            }
        }
    }
}

/// Where it starts, and its sink. `None` unless `text` has the end of the row before it too.
fn last_row_in(text: &[u8]) -> Option<(usize, u64)> {
    let (before, row) = str::from_utf8(text).ok()?.rsplit_once('\n')?;
    Some((before.len() + 1, row.split_once('\t')?.0.parse().ok()?))
}

impl Spelling {
    fn go_on(mut self, block: Option<Block>) -> Result<Spelling, Malformed> {
        block.iter().try_for_each(|block| self.speller.push(block))?;
        self.has_more = self.speller.spell(&mut self.text, PIECE_BYTES);
        Ok(self)
    }
}

impl Default for Spelling {
    fn default() -> Spelling {
        Spelling { speller: Speller::new(KEPT_TEXT_BYTES), text: Vec::new(), has_more: false }
    }
}

fn failed(error: tokio::task::JoinError) -> Error {
    Error::Store(error.to_string())
}
