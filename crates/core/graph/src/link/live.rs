//! The backward scan: which locations hold, at each cut, something that a later output uses.

use std::fmt;

use bytemuck::{cast_slice, pod_read_unaligned};
use contrail_machine::Span;
use contrail_summary::{BLOCK, Reach, Summary};

use super::vertices::{Vertices, Word, append, for_each_port_in, vertices_among, words_of};
use crate::{
    Error,
    coding::{
        deserialize, put_column, put_section, put_varint, serialize, take_array, take_column,
        take_section, take_varint,
    },
    error::ensure,
};

const PAGE_WORDS: usize = 1 << 12;
const MOST_PAGES: u64 = (1 << 32) / (PAGE_WORDS as u64 * u64::BITS as u64);

/// The live locations at one cut. The default is the set at the end of the run.
#[derive(Clone, Default)]
pub struct LiveSet {
    pages: Vec<Option<Box<[u64; PAGE_WORDS]>>>,
}

/// Sparse bitmaps of locations, after the span of the epoch that they are about.
fn encode<const N: usize>(span: Span, bitmaps: [&[Word]; N]) -> Vec<u8> {
    let room = bitmaps.iter().map(|words| size_of_val(*words) + size_of::<u64>()).sum::<usize>();
    let mut bytes = Vec::with_capacity(room + 2 * size_of::<Span>());
    put_section(&mut bytes, &serialize(&span));
    bitmaps.iter().for_each(|words| put_section(&mut bytes, cast_slice(words)));
    bytes
}

pub(super) fn decode<const N: usize>(span: Span, mut bytes: &[u8]) -> Result<[&[Word]; N], Error> {
    ensure(deserialize::<Span>(take_section(&mut bytes)?)? == span, "the epochs are mixed up")?;
    let mut bitmaps = [&[][..]; N];
    for words in &mut bitmaps {
        *words = take_array(&mut bytes)?;
    }
    ensure(bytes.is_empty(), "the stages are mixed up")?;
    Ok(bitmaps)
}

/// The vertices of a block whose liveness the scan has to follow. Those that reach an output are
/// live whatever comes later, and those that no entry reaches make nothing earlier live.
#[inline]
fn undecided(summary: &Summary, block: u32) -> u64 {
    summary.reach.in_block(Reach::FROM_ENTRY, block)
        & !summary.reach.in_block(Reach::TO_OUTPUT, block)
}

/// Does the part of the backward scan that depends on no other epoch.
pub fn extract(summary: &Summary) -> Vec<u8> {
    let (mut written, mut transferred, mut read) = (Vec::new(), Vec::new(), Vec::new());
    for stretch in summary.written.iter() {
        words_of(stretch.start..stretch.end).for_each(|word| append(&mut written, word));
    }
    for port in summary.exits.by_place().iter() {
        for vertices in vertices_among(&port, undecided(summary, port.vertex.0 / BLOCK)) {
            words_of(port.places_of(vertices)).for_each(|word| append(&mut transferred, word));
        }
    }
    for port in summary.entries.by_place().iter() {
        let sent = summary.reach.in_block(Reach::TO_OUTPUT, port.vertex.0 / BLOCK);
        for vertices in vertices_among(&port, sent) {
            words_of(port.places_of(vertices)).for_each(|word| append(&mut read, word));
        }
    }
    encode(summary.span, [&written, &transferred, &read])
}

impl LiveSet {
    /// Moves from the end of the epoch to its start. Returns the epoch's marks: the written
    /// locations that were live, and, in no order, the entries whose last use it is.
    pub fn cross(&mut self, summary: &Summary, extracted: &[u8]) -> Result<Vec<u8>, Error> {
        let [written, transferred, read] = decode(summary.span, extracted)?;
        let mut vertices = Vertices::none(summary);
        for_each_port_in(&summary.exits, &self.among(transferred), |port, places| {
            vertices.insert(port.vertices_at(places));
        });
        vertices.add_ancestors(summary, |block| undecided(summary, block));

        let live_exits = self.among(written);
        live_exits.iter().for_each(|word| *self.word_mut(word.index) &= !word.bits);
        let mut retired = Vec::new();
        read.iter().for_each(|&word| self.insert(word, &mut retired));
        let entries = summary.entries.by_place();
        for (block, &bits) in (0..).zip(&vertices.0).filter(|(_, bits)| **bits != 0) {
            for port in summary.entries.in_block(block).map(|index| entries.get(index as usize)) {
                let places = vertices_among(&port, bits).map(|vertices| port.places_of(vertices));
                places.flat_map(words_of).for_each(|word| self.insert(word, &mut retired));
            }
        }
        Ok(encode(summary.span, [&live_exits, &retired]))
    }

    /// Equal sets pack to equal bytes.
    pub fn pack(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (number, page) in (0..).zip(&self.pages) {
            if let Some(page) = page.as_deref().filter(|page| page.iter().any(|&word| word != 0)) {
                put_varint(&mut bytes, number);
                put_column(&mut bytes, cast_slice(page));
            }
        }
        bytes
    }

    pub fn unpack(mut bytes: &[u8]) -> Result<LiveSet, Error> {
        let (mut set, mut page) = (LiveSet::default(), Vec::new());
        while !bytes.is_empty() {
            let number = take_varint(&mut bytes)?;
            take_column(&mut bytes, &mut page)?;
            let is_whole = page.len() == PAGE_WORDS * size_of::<u64>();
            ensure(number < MOST_PAGES && is_whole, "a page of live locations is malformed")?;
            *set.page_mut(number as usize) = pod_read_unaligned(&page);
        }
        Ok(set)
    }

    /// Adds to `new` those of the locations that were not live.
    #[inline]
    fn insert(&mut self, word: Word, new: &mut Vec<Word>) {
        let live = self.word_mut(word.index);
        if word.bits & !*live != 0 {
            append(new, Word { bits: word.bits & !*live, ..word });
            *live |= word.bits;
        }
    }

    /// The live locations among `words`.
    fn among(&self, words: &[Word]) -> Vec<Word> {
        let live =
            words.iter().map(|word| Word { bits: word.bits & self.word(word.index), ..*word });
        live.filter(|word| word.bits != 0).collect()
    }

    #[inline]
    fn word(&self, index: u32) -> u64 {
        let page = self.pages.get(index as usize / PAGE_WORDS).and_then(Option::as_deref);
        page.map_or(0, |page| page[index as usize % PAGE_WORDS])
    }

    #[inline]
    fn word_mut(&mut self, index: u32) -> &mut u64 {
        &mut self.page_mut(index as usize / PAGE_WORDS)[index as usize % PAGE_WORDS]
    }

    #[inline]
    fn page_mut(&mut self, number: usize) -> &mut [u64; PAGE_WORDS] {
        if self.pages.len() <= number {
            self.pages.resize(number + 1, None);
        }
        self.pages[number].get_or_insert_with(bytemuck::zeroed_box)
    }
}

impl fmt::Debug for LiveSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LiveSet({} pages)", self.pages.iter().flatten().count())
    }
}
