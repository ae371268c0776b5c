//! The pages of a checkpoint since format 5: the words that differ, sorted into columns by their kind.
//!
//! A heap mixes text, counters and pointers, and zstd has one table of frequencies for all that it sees
//! together. Apart they take a fifth less, and a delta that leaves out unchanged words is also quick to unpack.
//! `FORMAT.md` has the layout.

mod merging;

use std::ops::Range;

use contrail_jit::Vectors;
use contrail_machine::{LINE_SIZE, PAGE_SIZE, Page, set_bits};

use self::merging::Words;
use super::{Flaw, Line, Lines, reader::PageSink};
use crate::{chunk::MAX_CONTENT_BYTES, stream::StreamReader};

const WORD_SIZE: usize = size_of::<u32>();
const LINE_WORDS: usize = LINE_SIZE / WORD_SIZE;
const PAGE_WORDS: usize = PAGE_SIZE / WORD_SIZE;

/// A word's tag says that it is unchanged, or of which kind it is.
const TAG_BITS: usize = 2;
const KINDS: usize = 1 << TAG_BITS;
const OTHER: usize = 1;
const SMALL: usize = 2;
const POINTER: usize = 3;
/// Above this, a word that looks like a pointer is more often text or a hash.
const POINTER_LIMIT: u32 = 1 << 29;

/// The counts of pages, of lines, and of the words of each kind.
const HEADER_SIZE: usize = 5 * size_of::<u32>();
/// A page's distance from the one before, and its mask.
const PAGE_ENTRY_SIZE: usize = size_of::<u32>() + size_of::<u64>();
/// What a page can take, even if it has a segment to itself.
pub(super) const MAX_PAGE_BYTES: usize =
    HEADER_SIZE + PAGE_ENTRY_SIZE + PAGE_WORDS * TAG_BITS / 8 + PAGE_SIZE;
/// So a segment and the registers before it fit one chunk, and are read where they were unpacked.
const MAX_SEGMENT_BYTES: usize = MAX_CONTENT_BYTES - (1 + u8::MAX as usize);

/// A delta's lines are scattered, so its reader asks for those of the page this many ahead.
const PAGES_AHEAD: usize = 4;

/// Some pages in ascending order. A segment is the columns of several of these, joined.
#[derive(Debug, Default)]
pub(super) struct Columns {
    pages: Vec<Page>,
    masks: Vec<u8>,
    tags: Vec<u8>,
    /// These two have a column for each byte of their words.
    small: [Vec<u8>; 2],
    pointers: [Vec<u8>; 4],
    others: Vec<u8>,
}

/// A page's words by their kind, on their way to the columns.
pub(super) struct Sorter([[u32; PAGE_WORDS]; KINDS]);

impl Sorter {
    pub(super) fn new() -> Sorter {
        Sorter([[0; PAGE_WORDS]; KINDS])
    }
}

impl Columns {
    /// `mask` has the lines in which `now` differs from `earlier`.
    pub(super) fn add(
        &mut self,
        page: Page,
        mask: u64,
        [earlier, now]: [&Lines; 2],
        Sorter(sorted): &mut Sorter,
    ) {
        self.pages.push(page);
        self.masks.extend(mask.to_le_bytes());
        let mut counts = [0; KINDS];
        for line in set_bits(mask) {
            let (before, words) = (words_of(&earlier[line]), words_of(&now[line]));
            let last = line.checked_sub(1).map_or(0, |it| words_of(&now[it])[LINE_WORDS - 1]);
            let preceding = |place: usize| place.checked_sub(1).map_or(last, |it| words[it]);
            let preceding: [u32; LINE_WORDS] = std::array::from_fn(preceding);
            let kinds: [u32; LINE_WORDS] = std::array::from_fn(|place| {
                u32::from(words[place] != before[place]) * kind_of(words[place], preceding[place])
            });
            let mut tags = 0;
            for (place, (kind, word)) in kinds.into_iter().zip(words).enumerate() {
                tags |= kind << (place * TAG_BITS);
                let kind = kind as usize % KINDS;
                sorted[kind][counts[kind] % PAGE_WORDS] = word;
                counts[kind] += 1;
            }
            self.tags.extend(tags.to_le_bytes());
        }
        for (columns, kind) in [(&mut self.small[..], SMALL), (&mut self.pointers[..], POINTER)] {
            for (byte, column) in columns.iter_mut().enumerate() {
                let words = &sorted[kind][..counts[kind]];
                column.extend(words.iter().map(|word| (word >> (8 * byte)) as u8));
            }
        }
        self.others.extend(sorted[OTHER][..counts[OTHER]].iter().flat_map(|it| it.to_le_bytes()));
    }

    /// What it adds to a segment.
    pub(super) fn size(&self) -> usize {
        self.pages.len() * size_of::<u32>()
            + self.columns().iter().map(|it| it.len()).sum::<usize>()
    }

    fn columns(&self) -> [&[u8]; 9] {
        let Columns { masks, tags, small: [low, high], pointers: [a, b, c, d], others, .. } = self;
        [masks, tags, low, high, a, b, c, d, others]
    }
}

/// Where `parts` are cut into segments, and the size of each. Those of no page count for nothing.
pub(super) fn segments(parts: &[Columns]) -> Vec<(Range<usize>, usize)> {
    let mut segments = Vec::<(Range<usize>, usize)>::new();
    for (place, size) in parts.iter().map(Columns::size).enumerate().filter(|&(_, size)| size > 0) {
        match segments.last_mut().filter(|(_, total)| total + size <= MAX_SEGMENT_BYTES) {
            Some((range, total)) => (range.end, *total) = (place + 1, *total + size),
            None => segments.push((place..place + 1, HEADER_SIZE + size)),
        }
    }
    segments
}

pub(super) fn write_segment(parts: &[Columns], write: &mut impl FnMut(&[u8])) {
    let count = |len: fn(&Columns) -> usize| parts.iter().map(len).sum::<usize>() as u32;
    let counts = [
        count(|part| part.pages.len()),
        count(|part| part.tags.len() / size_of::<u32>()),
        count(|part| part.small[0].len()),
        count(|part| part.pointers[0].len()),
        count(|part| part.others.len() / WORD_SIZE),
    ];
    write(counts.map(u32::to_le_bytes).as_flattened());
    let (pages, mut last) = (parts.iter().flat_map(|part| &part.pages), 0);
    let steps = pages.map(|page| page.number() - std::mem::replace(&mut last, page.number()));
    write(&Vec::from_iter(steps.flat_map(u32::to_le_bytes)));
    for column in 0..Columns::default().columns().len() {
        parts.iter().for_each(|part| write(part.columns()[column]));
    }
}

/// Applies the next segment of `stream`.
pub(super) fn read_segment(
    stream: &mut StreamReader,
    sink: &mut PageSink<'_>,
    vectors: Vectors,
) -> Result<(), Flaw> {
    const MISFIT: Flaw = Flaw::Malformed("holds columns that do not fit each other");
    let header = stream.read(HEADER_SIZE)?.as_chunks().0;
    let [pages, lines, small, pointers, others] =
        std::array::from_fn(|place| u32::from_le_bytes(header[place]) as usize);
    let size = pages * PAGE_ENTRY_SIZE + small * 2 + (lines + pointers + others) * WORD_SIZE;
    if pages == 0 || HEADER_SIZE + size > MAX_SEGMENT_BYTES {
        return Err(Flaw::Malformed("holds a segment of an impossible size"));
    }
    let mut rest = stream.read(size)?;
    let mut take = |len: usize| rest.split_off(..len).expect("the columns make up the size");
    let (steps, masks) = (take(pages * 4).as_chunks().0, take(pages * 8).as_chunks().0);
    let mut tags = take(lines * 4).as_chunks().0;
    let mut words = Words::new(
        [small; 2].map(&mut take),
        [pointers; 4].map(&mut take),
        take(others * WORD_SIZE).as_chunks().0,
    );

    let numbers = steps.iter().scan(0_u32, |number, &step| {
        *number = number.saturating_add(u32::from_le_bytes(step));
        Some(*number)
    });
    let pages = numbers.zip(masks.iter().map(|&mask| u64::from_le_bytes(mask)));
    let (mut coming, is_key) = (pages.clone().skip(PAGES_AHEAD), sink.is_key);
    for (number, mask) in pages {
        if !is_key && let Some((number, mask)) = coming.next() {
            sink.prefetch(number, mask);
        }
        let lines = sink.open(number)?;
        let own = tags.split_off(..mask.count_ones() as usize).ok_or(MISFIT)?;
        if is_key {
            set_bits(!mask).for_each(|line| lines[line] = [0; LINE_SIZE]);
        }
        words.merge_into(lines, mask, own, is_key, vectors).ok_or(MISFIT)?;
    }
    if tags.is_empty() && words.are_used_up() { Ok(()) } else { Err(MISFIT) }
}

/// Any choice would be read rightly. But a lost chunk is made again by this rule, so it is part of the format.
#[inline(always)]
fn kind_of(word: u32, preceding: u32) -> u32 {
    // The end of a string would pass for a number.
    let ends_text = ((word | preceding) & 0x8080_8080 == 0) & (preceding >> 24 >= u32::from(b' '));
    let is_small = word <= u16::MAX.into();
    let is_pointer = (word < POINTER_LIMIT) & word.is_multiple_of(WORD_SIZE as u32);
    let number = if is_small { SMALL } else { POINTER };
    (if !ends_text & (is_small | is_pointer) { number } else { OTHER }) as u32
}

#[inline(always)]
fn words_of(line: &Line) -> [u32; LINE_WORDS] {
    let words = line.as_chunks().0;
    std::array::from_fn(|place| u32::from_le_bytes(words[place]))
}
