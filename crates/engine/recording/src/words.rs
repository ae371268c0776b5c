//! Filters of whole words, by which a search skips most blocks of events.
//!
//! A *word* is a maximal run of ASCII letters, digits and underscores within one event, or where two
//! events of a channel meet. Each block of the index gets a Bloom filter of its words, and of those with
//! which its channels enter it, when it is first searched for one. A filter is cut into
//! pages, and a word's bits all lie in one page, so a look-up reads 4 KiB.
//!
//! Filters are a cache. One that is missing, damaged or not sealed by us costs a scan and never a hit.

use std::{fmt, sync::Arc};

use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use twox_hash::XxHash3_128;

use crate::{Recording, Side, index::Block};

/// Where the filters of one run are kept.
#[derive(Clone)]
pub struct WordFilters {
    store: Arc<dyn ObjectStore>,
    /// Seals each page, since a forged filter could hide a word.
    key: [u8; blake3::KEY_LEN],
}

/// The filter of one block, which need not exist.
#[derive(Clone, Debug)]
pub(crate) struct Filter {
    filters: WordFilters,
    /// A hash of all that the block's words depend on. So the lengths of a run share their filters.
    name: blake3::Hash,
    pages: u64,
}

/// A filter's pages, while its block is scanned.
pub(crate) struct FilterWriter {
    filter: Filter,
    bytes: Vec<u8>,
    lowered: Vec<u8>,
}

/// What a filter says of some words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    OneIsAbsent,
    MayHaveAll,
    NoFilter,
}

/// A filter has the words of at least so many bytes before each of its events.
pub(crate) const FILTERED_REACH: usize = 256;
const VERSION: u8 = 2;
const PAGE_BYTES: usize = 4096;
const SEAL_BYTES: usize = 16;
const BITS_PER_PAGE: u64 = 8 * (PAGE_BYTES - SEAL_BYTES) as u64;
const BITS_PER_WORD: u64 = 5;
/// A filter has a page for this many bytes of events, so its size is known before it is read.
const EVENT_BYTES_PER_PAGE: u64 = 32 * PAGE_BYTES as u64;
const PAGES_MAX: u64 = 2048;
/// Of a text with more words, only the longest are looked up.
const LOOKED_UP_WORDS_MAX: usize = 3;

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

fn hash_of(word: &[u8]) -> u64 {
    XxHash3_128::oneshot(word) as u64
}

/// The hashes by which the filters know the most telling words of a text.
pub(crate) fn telling_words(text: &[u8]) -> Vec<u64> {
    let text = text.to_ascii_lowercase();
    // In another case a text may be longer, but not twice as long.
    let skipped = text.len().saturating_sub(FILTERED_REACH / 2);
    let mut words = Vec::from_iter(words_of(&text[skipped..]).skip((skipped > 0).into()));
    words.sort_by_key(|word| std::cmp::Reverse(word.len()));
    words.into_iter().take(LOOKED_UP_WORDS_MAX).map(hash_of).collect()
}

fn words_of(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split(|&byte| !is_word_byte(byte)).filter(|word| !word.is_empty())
}

impl WordFilters {
    /// They go in the store's folder `words`. Only those that were written with the same `secret` count.
    pub fn new(store: Arc<dyn ObjectStore>, secret: &[u8]) -> WordFilters {
        WordFilters { store, key: blake3::hash(secret).into() }
    }

    pub(crate) fn of(&self, recording: &Recording, side: Side, block: &Block) -> Filter {
        let (positions, mut name) = (block.summary.positions, blake3::Hasher::new());
        let bytes = &recording.contents().log(side).bytes;
        let (first, pieces) = bytes.placed_pieces_of(&(positions.first..positions.last + 1));
        let contents = postcard::to_stdvec(&(VERSION, block, first, pieces));
        name.update(&contents.expect("numbers always encode"));
        let pages = block.summary.bytes().div_ceil(EVENT_BYTES_PER_PAGE).min(PAGES_MAX);
        Filter { filters: self.clone(), name: name.finalize(), pages }
    }
}

impl Filter {
    pub(crate) async fn look_up(&self, words: &[u64]) -> Verdict {
        for &word in words {
            let (page, mut bits) = self.place_of(word);
            let start = page * PAGE_BYTES as u64;
            let read =
                self.filters.store.get_range(&self.path(), start..start + PAGE_BYTES as u64).await;
            let sealed = read.ok().filter(|bytes| {
                let (seal, bits) = bytes.split_at(SEAL_BYTES.min(bytes.len()));
                bytes.len() == PAGE_BYTES && seal == self.seal(page, bits)
            });
            let Some(bytes) = sealed else { return Verdict::NoFilter };
            if bits.any(|bit| bytes[SEAL_BYTES + bit / 8] >> (bit % 8) & 1 == 0) {
                return Verdict::OneIsAbsent;
            }
        }
        Verdict::MayHaveAll
    }

    pub(crate) fn into_writer(self) -> FilterWriter {
        let bytes = vec![0; self.pages as usize * PAGE_BYTES];
        FilterWriter { filter: self, bytes, lowered: Vec::new() }
    }

    /// A word's page, and its bits in that.
    #[inline]
    fn place_of(&self, word: u64) -> (u64, impl Iterator<Item = usize> + use<>) {
        let [first, step] = [word as u32, (word >> 20) as u32 | 1];
        let bit = move |index: u64| {
            let spread = first.wrapping_add(step.wrapping_mul(index as u32));
            ((u64::from(spread) * BITS_PER_PAGE) >> u32::BITS) as usize
        };
        (((word >> 40) * self.pages) >> 24, (0..BITS_PER_WORD).map(bit))
    }

    fn seal(&self, page: u64, bits: &[u8]) -> [u8; SEAL_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.filters.key);
        hasher.update(self.name.as_bytes()).update(&page.to_le_bytes()).update(bits);
        *hasher.finalize().as_bytes().first_chunk().expect("it is longer")
    }

    fn path(&self) -> Path {
        format!("words/{}", self.name).into()
    }
}

impl FilterWriter {
    /// Takes the bytes of one event.
    pub(crate) fn add(&mut self, event: &[u8]) {
        self.lowered.clear();
        self.lowered.extend(event.iter().map(u8::to_ascii_lowercase));
        for word in words_of(&self.lowered) {
            let (page, bits) = self.filter.place_of(hash_of(word));
            let page = &mut self.bytes[page as usize * PAGE_BYTES + SEAL_BYTES..];
            bits.for_each(|bit| page[bit / 8] |= 1 << (bit % 8));
        }
    }

    /// Takes the word that lies on both sides of `joint`, if there is one.
    pub(crate) fn add_word_at(&mut self, seam: &[u8], joint: usize) {
        let before = seam[..joint].iter().rev().take_while(|&&byte| is_word_byte(byte)).count();
        let after = seam[joint..].iter().take_while(|&&byte| is_word_byte(byte)).count();
        if before.min(after) > 0 {
            self.add(&seam[joint - before..joint + after]);
        }
    }

    /// It must have had every event of the block. If the store refuses, the next search scans again.
    pub(crate) async fn store(self) {
        let FilterWriter { filter, mut bytes, .. } = self;
        for (number, page) in (0..).zip(bytes.chunks_mut(PAGE_BYTES)) {
            let (seal, bits) = page.split_at_mut(SEAL_BYTES);
            seal.copy_from_slice(&filter.seal(number, bits));
        }
        _ = filter.filters.store.put(&filter.path(), bytes.into()).await;
    }
}

impl fmt::Debug for WordFilters {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "WordFilters({})", self.store)
    }
}
