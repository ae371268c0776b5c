//! Numbers the entries, inputs and words that a summary uses.
//!
//! A word whose bytes are never used apart is *whole*: one vertex, tied to all four places. Any
//! other is *split*: a vertex whose parents are its bytes, numbered after all the leaves.

use super::{Edge, runs};
use crate::{Port, Vertex, pages, prefetch::prefetch, tag::Tag};

/// A sparse bitmap over the tags of bytes, which can tell each member's rank.
pub(super) struct Leaves {
    /// For each page of tags, 1 more than its index in `pages`, or 0. It is small enough to stay in
    /// the processor's cache, so a rank costs one miss.
    directory: Vec<u32>,
    pages: Vec<[Line; PAGE_LINES]>,
    /// The numbers of the pages that have members.
    used: Vec<u32>,
    first_split_word: u32,
    /// From split words to their bytes.
    pub(super) word_edges: Vec<Edge>,
}

/// A word has the bit of its first byte.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Line {
    /// Once numbered, this has a bit for each leaf, whole words included.
    bytes: u64,
    /// Once numbered, only the split ones.
    words: u64,
    leaves_before: u32,
    split_words_before: u32,
}

pub(super) struct Numbered {
    /// Of leaves and split words.
    pub(super) count: u32,
    pub(super) entries: Vec<Port>,
    pub(super) inputs: Vec<Port>,
}

const LINE: u32 = u64::BITS;
/// Small, because a guest may read one byte of each. A page takes half of the memory that it covers.
const PAGE_LINES: usize = 8;
const PAGE: u32 = LINE * PAGE_LINES as u32;
/// Multiplying by this spreads a word's bit over its bytes.
const WORD: u64 = 0b1111;

impl Leaves {
    pub(super) fn new() -> Leaves {
        Leaves {
            directory: vec![0; (Tag::FIRST_WORD.0 / PAGE) as usize],
            pages: Vec::new(),
            used: Vec::new(),
            first_split_word: 0,
            word_edges: Vec::new(),
        }
    }

    /// The size of the shadow is a first guess at the room that the leaves will take.
    pub(super) fn reset(&mut self, shadow_bytes: usize) {
        for number in self.used.drain(..) {
            self.directory[number as usize] = 0;
        }
        pages::empty_with_room(
            &mut self.pages,
            (shadow_bytes / size_of::<[Line; PAGE_LINES]>()).next_power_of_two(),
        );
        self.word_edges.clear();
    }

    #[inline(always)]
    pub(super) fn prefetch(&self, tag: Tag) {
        let (byte, _) = first_byte(tag);
        let page = (self.directory[(byte / PAGE) as usize] as usize).saturating_sub(1);
        prefetch(self.pages.as_flattened(), page * PAGE_LINES + (byte % PAGE / LINE) as usize);
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, tag: Tag) {
        let (byte, is_word) = first_byte(tag);
        let line = self.line_mut(byte);
        line.bytes |= u64::from(!is_word) << (byte % LINE);
        line.words |= u64::from(is_word) << (byte % LINE);
    }

    /// Only bytes come in runs of more than one.
    #[inline]
    pub(super) fn insert_run(&mut self, first: Tag, len: u32) {
        if len == 1 {
            return self.insert(first);
        }
        let (mut byte, end) = (first.0, first.0 + len);
        while byte < end {
            let len = (end - byte).min(LINE - byte % LINE);
            self.line_mut(byte).bytes |= u64::MAX >> (LINE - len) << (byte % LINE);
            byte += len;
        }
    }

    /// Fixes the numbering. Nothing may be inserted afterwards.
    pub(super) fn number(&mut self) -> Numbered {
        self.used.sort_unstable();
        let first_input = self.used.partition_point(|&page| page < Tag::FIRST_INPUT.0 / PAGE);
        let (entry_pages, input_pages) = self.used.split_at(first_input);
        let (mut leaves, mut split_words) = (0, 0);
        let sides = [(entry_pages, 0), (input_pages, Tag::FIRST_INPUT.0)];
        let [entries, inputs] = sides.map(|(used, first_tag)| {
            let mut ports = Vec::new();
            let starts = used
                .iter()
                .flat_map(|page| (page * PAGE..).step_by(LINE as usize).take(PAGE_LINES));
            for start in starts {
                let page = self.directory[(start / PAGE) as usize] as usize - 1;
                let line = &mut self.pages[page][(start % PAGE / LINE) as usize];
                let Line { bytes, words, .. } = *line;
                if bytes | words == 0 {
                    continue;
                }
                let split = words & (bytes | bytes >> 1 | bytes >> 2 | bytes >> 3);
                let (bytes, whole) = (bytes | (split * WORD), words & !split);
                *line = Line {
                    bytes: bytes | whole,
                    words: split,
                    leaves_before: leaves,
                    split_words_before: split_words,
                };
                line.append_ports(&mut ports, start - first_tag, whole * WORD);
                for byte in runs(split * WORD).flatten() {
                    let child = split_words + count_below(split, byte & !3);
                    self.word_edges.push(Edge { child, parent: line.leaf(byte) });
                }
                leaves += line.bytes.count_ones();
                split_words += split.count_ones();
            }
            ports
        });
        self.first_split_word = leaves;
        self.word_edges.iter_mut().for_each(|edge| edge.child += leaves);
        Numbered { count: leaves + split_words, entries, inputs }
    }

    #[inline]
    pub(super) fn vertex(&self, member: Tag) -> u32 {
        let (byte, is_word) = first_byte(member);
        let page = self.directory[(byte / PAGE) as usize] as usize - 1;
        let line = &self.pages[page][(byte % PAGE / LINE) as usize];
        let (bits, before) = match is_word & (line.words >> (byte % LINE) & 1 == 1) {
            true => (line.words, self.first_split_word + line.split_words_before),
            false => (line.bytes, line.leaves_before),
        };
        before + count_below(bits, byte % LINE)
    }

    #[inline(always)]
    fn line_mut(&mut self, byte: u32) -> &mut Line {
        let mut slot = self.directory[(byte / PAGE) as usize];
        if slot == 0 {
            slot = self.add_page(byte / PAGE);
        }
        &mut self.pages[slot as usize - 1][(byte % PAGE / LINE) as usize]
    }

    #[cold]
    fn add_page(&mut self, number: u32) -> u32 {
        self.used.push(number);
        self.pages.push(Default::default());
        self.directory[number as usize] = self.pages.len() as u32;
        self.pages.len() as u32
    }
}

impl Line {
    fn leaf(&self, byte: u32) -> u32 {
        self.leaves_before + count_below(self.bytes, byte)
    }

    /// `in_words` has the bits of every byte of the whole words.
    fn append_ports(&self, ports: &mut Vec<Port>, first_place: u32, in_words: u64) {
        let in_bytes = self.bytes & !in_words;
        let (mut start, mut rest) = (0, in_bytes | in_words);
        while rest != 0 {
            start += (rest >> start).trailing_zeros();
            let are_words = in_words >> start & 1 == 1;
            let len = (if are_words { in_words } else { in_bytes } >> start).trailing_ones();
            let places = first_place + start..first_place + start + len;
            Port::append_leaves(ports, places, Vertex(self.leaf(start)), are_words);
            rest &= !(u64::MAX >> (LINE - len) << start);
        }
    }
}

/// The tag of a leaf's first byte, and whether the leaf is a word.
#[inline]
fn first_byte(tag: Tag) -> (u32, bool) {
    let word = tag.as_word();
    (word.map_or(tag.0, |lanes| lanes[0].0), word.is_some())
}

#[inline]
fn count_below(bits: u64, bit: u32) -> u32 {
    (bits & ((1 << bit) - 1)).count_ones()
}
