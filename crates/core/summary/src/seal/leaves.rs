//! Numbers the entries, inputs and words that a summary uses, one bucket at a time.
//!
//! A word whose bytes are never used apart is *whole*: one vertex, tied to all four places. Any
//! other is *split*: a vertex whose parents are its bytes, numbered after its bucket's leaves.

use std::ops::Range;

use super::{
    runs,
    uses::{BUCKET_TAGS, first_byte},
};
use crate::{BLOCK, Port, Reach, Vertex, reach::words, tag::Tag};

/// A bitmap over one bucket's tags, which can tell each member's vertex.
pub(super) struct Leaves {
    lines: Box<[Line; LINES]>,
    first_split_word: u32,
}

/// A word has the bit of its first byte.
#[derive(Clone, Copy, Default)]
struct Line {
    /// Bytes, and words. Once numbered, the first has a bit for each leaf, whole words included, and
    /// the second only the split words.
    members: [u64; 2],
    first_leaf: u32,
    split_words_before: u32,
}

/// The vertices of one bucket, which are whole blocks.
pub(super) struct Numbered {
    pub(super) bucket: u32,
    pub(super) vertices: Range<u32>,
    /// The kind of port that they are tied to, unless they are unions.
    pub(super) source: Option<Reach>,
    pub(super) first_split_word: u32,
    /// For each split word, the vertex of its first byte. Those of the others follow it.
    pub(super) split_words: Vec<u32>,
}

const LINE: u32 = u64::BITS;
const LINES: usize = (BUCKET_TAGS / LINE) as usize;
/// Multiplying by this spreads a word's bit over its bytes.
const WORD: u64 = 0b1111;

impl Leaves {
    pub(super) fn new() -> Leaves {
        Leaves { lines: Box::new([Line::default(); LINES]), first_split_word: 0 }
    }

    pub(super) fn clear(&mut self) {
        self.lines.fill(Line::default());
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, tag: Tag) {
        let (byte, is_word) = (first_byte(tag), tag >= Tag::FIRST_WORD);
        self.lines[line_of(byte)].members[usize::from(is_word)] |= 1 << (byte % LINE);
    }

    /// Only bytes come in runs of more than one.
    #[inline]
    pub(super) fn insert_run(&mut self, first: Tag, len: u32) {
        let (byte, is_word) = (first_byte(first), first >= Tag::FIRST_WORD);
        for (line, bits) in words(byte..byte + len) {
            self.lines[line as usize % LINES].members[usize::from(is_word)] |= bits;
        }
    }

    /// Fixes the numbering, from `first` on, and adds the ports. Nothing may be inserted afterwards.
    pub(super) fn number(
        &mut self,
        bucket: u32,
        first: u32,
        source: Reach,
        ports: &mut Vec<Port>,
    ) -> Numbered {
        let first_place = bucket * BUCKET_TAGS % Tag::FIRST_INPUT.0;
        let (mut next, mut split_words) = (first, Vec::new());
        for (line, place) in self.lines.iter_mut().zip((first_place..).step_by(LINE as usize)) {
            let [bytes, words] = line.members;
            if bytes | words == 0 {
                continue;
            }
            let split = words & (bytes | bytes >> 1 | bytes >> 2 | bytes >> 3);
            let (bytes, whole) = (bytes | (split * WORD), words & !split);
            *line = Line {
                members: [bytes | whole, split],
                first_leaf: next,
                split_words_before: split_words.len() as u32,
            };
            next = line.append_ports(ports, place, whole * WORD);
            split_words.extend(runs(split).map(|word| line.leaf(word.start)));
        }
        self.first_split_word = next.next_multiple_of(BLOCK);
        let end = (self.first_split_word + split_words.len() as u32).next_multiple_of(BLOCK);
        let first_split_word = self.first_split_word;
        Numbered {
            bucket,
            vertices: first..end,
            source: Some(source),
            first_split_word,
            split_words,
        }
    }

    #[inline(always)]
    pub(super) fn vertex(&self, member: Tag) -> u32 {
        let (byte, is_word) = (first_byte(member), member >= Tag::FIRST_WORD);
        let line = &self.lines[line_of(byte)];
        if is_word & (line.members[1] >> (byte % LINE) & 1 == 1) {
            let before = line.split_words_before + count_below(line.members[1], byte % LINE);
            return self.first_split_word + before;
        }
        line.leaf(byte % LINE)
    }
}

impl Numbered {
    /// Each split word with each of its bytes.
    pub(super) fn word_edges(&self) -> impl Iterator<Item = (u32, u32)> + Clone {
        let words = (self.first_split_word..).zip(&self.split_words);
        words.flat_map(|(word, &first)| (first..first + 4).map(move |byte| (word, byte)))
    }
}

impl Line {
    #[inline(always)]
    fn leaf(&self, byte: u32) -> u32 {
        self.first_leaf + count_below(self.members[0], byte)
    }

    /// `in_words` has the bits of every byte of the whole words. Returns the next vertex.
    #[inline(always)]
    fn append_ports(&self, ports: &mut Vec<Port>, first_place: u32, in_words: u64) -> u32 {
        let in_bytes = self.members[0] & !in_words;
        let (mut rest, mut vertex) = (in_bytes | in_words, self.first_leaf);
        while rest != 0 {
            let start = rest.trailing_zeros();
            let are_words = in_words >> start & 1 == 1;
            let len = (if are_words { in_words } else { in_bytes } >> start).trailing_ones();
            let places = first_place + start..first_place + start + len;
            Port::append_leaves(ports, places, Vertex(vertex), are_words);
            vertex += len >> (2 * u32::from(are_words));
            rest &= !(u64::MAX >> (LINE - len) << start);
        }
        vertex
    }
}

#[inline(always)]
fn line_of(byte: u32) -> usize {
    (byte / LINE) as usize % LINES
}

#[inline(always)]
fn count_below(bits: u64, bit: u32) -> u32 {
    (bits & ((1 << bit) - 1)).count_ones()
}
