//! The lists of a manifest, left in their stored form.
//!
//! Decoded, a list takes up to three times as much. So whoever only checks, cuts or names what a
//! manifest has, as a node does for any user, decodes one entry at a time.

use std::{cmp::Ordering, fmt};

use bytes::Bytes;
use serde::{Serialize, Serializer, de::DeserializeOwned};

use crate::{Chunk, ChunkHash};

/// Every entry is known to decode.
#[derive(Clone)]
pub(crate) struct StoredList<T> {
    /// The whole manifest.
    stored: Bytes,
    start: usize,
    len: usize,
    last: Option<T>,
}

/// Goes through a stored manifest from its start.
pub(crate) struct Decoder {
    stored: Bytes,
    offset: usize,
}

/// The first entries of a list, the last of which may be replaced.
pub(crate) struct Shortened<'a, T> {
    list: &'a StoredList<T>,
    len: usize,
    last: Option<T>,
}

/// Some chunks of a manifest, once each, in ascending order of hash. Each takes four bytes.
#[derive(Clone)]
pub struct ChunkSet {
    stored: Bytes,
    offsets: Vec<u32>,
}

const DECODED_BEFORE: &str = "the entry was decoded when its manifest was checked";

impl Decoder {
    pub(crate) fn new(stored: Bytes, offset: usize) -> Decoder {
        Decoder { stored, offset }
    }

    pub(crate) fn value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(&self.stored[self.offset..]).ok()?;
        self.offset = self.stored.len() - rest.len();
        Some(value)
    }

    /// It shows each entry to `inspect`. The count that the list claims allocates nothing.
    pub(crate) fn list<T: DeserializeOwned>(
        &mut self,
        mut inspect: impl FnMut(&T),
    ) -> Option<StoredList<T>> {
        let (len, start, mut last) = (self.value()?, self.offset, None);
        for _ in 0..len {
            inspect(last.insert(self.value()?));
        }
        Some(StoredList { stored: self.stored.clone(), start, len, last })
    }

    /// For a list that an older format lacks.
    pub(crate) fn absent_list<T>(&self) -> StoredList<T> {
        StoredList { stored: self.stored.clone(), start: self.offset, len: 0, last: None }
    }

    pub(crate) fn is_at_end(&self) -> bool {
        self.offset == self.stored.len()
    }
}

impl<T: Copy + DeserializeOwned> StoredList<T> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn last(&self) -> Option<T> {
        self.last
    }

    /// It decodes all the entries before that one.
    pub(crate) fn get(&self, index: usize) -> Option<T> {
        self.iter().nth(index)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = T> + use<T> {
        self.with_offsets().map(|(_, entry)| entry)
    }

    /// Where in the manifest each entry begins.
    pub(crate) fn offsets(&self) -> impl Iterator<Item = u32> + use<T> {
        self.with_offsets().map(|(offset, _)| offset as u32)
    }

    /// The list from its first entry that is not `is_dropped`.
    pub(crate) fn skip_while(&self, mut is_dropped: impl FnMut(&T) -> bool) -> StoredList<T> {
        let mut entries = self.with_offsets();
        let first = entries.find(|(_, entry)| !is_dropped(entry));
        let (start, len) = first.map_or((self.start, 0), |(offset, _)| (offset, entries.len() + 1));
        StoredList { stored: self.stored.clone(), start, len, last: self.last.filter(|_| len > 0) }
    }

    /// `None` if the list has too few entries, or there is none for `last` to replace.
    pub(crate) fn shortened(&self, len: usize, last: Option<T>) -> Option<Shortened<'_, T>> {
        let possible = usize::from(last.is_some())..=self.len;
        possible.contains(&len).then_some(Shortened { list: self, len, last })
    }

    fn with_offsets(&self) -> impl ExactSizeIterator<Item = (usize, T)> + use<T> {
        let mut decoder = Decoder::new(self.stored.clone(), self.start);
        (0..self.len).map(move |_| (decoder.offset, decoder.value().expect(DECODED_BEFORE)))
    }
}

impl<T: Copy + DeserializeOwned> Shortened<'_, T> {
    pub(crate) fn iter(&self) -> impl Iterator<Item = T> {
        let entries = (1..=self.len).zip(self.list.iter());
        entries.map(|(count, entry)| self.last.filter(|_| count == self.len).unwrap_or(entry))
    }
}

impl<T: Copy + DeserializeOwned + Serialize> Serialize for Shortened<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl ChunkSet {
    /// A chunk begins at each of `offsets`.
    pub(crate) fn new(stored: Bytes, mut offsets: Vec<u32>) -> ChunkSet {
        let order = |left: &u32, right: &u32| -> Ordering {
            let by_size = || chunk_at(&stored, *left).cmp(&chunk_at(&stored, *right));
            hash_at(&stored, *left).cmp(hash_at(&stored, *right)).then_with(by_size)
        };
        offsets.sort_unstable_by(order);
        offsets.dedup_by(|left, right| order(left, right).is_eq());
        offsets.shrink_to_fit();
        ChunkSet { stored, offsets }
    }

    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    pub fn get(&self, place: usize) -> Chunk {
        chunk_at(&self.stored, self.offsets[place])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Chunk> {
        self.offsets.iter().map(|&offset| chunk_at(&self.stored, offset))
    }

    /// Of a chunk with this hash. A forged manifest may give one hash several sizes.
    pub fn place_of_hash(&self, hash: ChunkHash) -> Option<usize> {
        self.offsets.binary_search_by(|&offset| hash_at(&self.stored, offset).cmp(&hash.0)).ok()
    }

    pub fn contains(&self, chunk: Chunk) -> bool {
        self.place_of(chunk).is_some()
    }

    /// Those of its chunks that `other` has too.
    pub fn among(&self, other: &ChunkSet) -> ChunkSet {
        self.without(self.iter().filter(|&chunk| !other.contains(chunk)))
    }

    pub(crate) fn without(&self, unwanted: impl Iterator<Item = Chunk>) -> ChunkSet {
        let mut is_wanted = vec![true; self.len()];
        unwanted.filter_map(|chunk| self.place_of(chunk)).for_each(|at| is_wanted[at] = false);
        let (mut rest, mut is_wanted) = (self.clone(), is_wanted.into_iter());
        rest.offsets.retain(|_| is_wanted.next() == Some(true));
        rest
    }

    fn place_of(&self, chunk: Chunk) -> Option<usize> {
        let order = |&offset: &u32| {
            let by_size = || chunk_at(&self.stored, offset).cmp(&chunk);
            hash_at(&self.stored, offset).cmp(&chunk.hash.0).then_with(by_size)
        };
        self.offsets.binary_search_by(order).ok()
    }
}

impl<T> fmt::Debug for StoredList<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} entries", self.len)
    }
}

impl fmt::Debug for ChunkSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} chunks", self.len())
    }
}

fn hash_at(stored: &[u8], offset: u32) -> &[u8; 32] {
    stored[offset as usize..].first_chunk().expect(DECODED_BEFORE)
}

fn chunk_at(stored: &[u8], offset: u32) -> Chunk {
    let hash = hash_at(stored, offset);
    let size = postcard::from_bytes(&stored[offset as usize + hash.len()..]);
    Chunk { hash: ChunkHash(*hash), size: size.expect(DECODED_BEFORE) }
}
