//! From a segment's columns back to lines, in AVX-512 and in a form for every host. Both give the same.

use contrail_jit::Vectors;
use contrail_machine::{LINE_SIZE, set_bits};

use super::{KINDS, LINE_WORDS, Line, Lines, PAGE_WORDS, TAG_BITS, WORD_SIZE};

/// The lower bit of each of a line's tags.
const LOW_TAG_BITS: u32 = 0x5555_5555;
/// How many words of a column that is stored by bytes are put together at a time.
const WINDOW_WORDS: usize = 2 * PAGE_WORDS;

type Word = [u8; WORD_SIZE];

/// The words of a segment that have yet to be used.
pub(super) struct Words<'a> {
    others: &'a [Word],
    small: Window<'a, 2>,
    pointers: Window<'a, 4>,
}

/// Gives whole words from a column for each of their lower bytes.
struct Window<'a, const BYTES: usize> {
    /// From the first of `words` on.
    columns: [&'a [u8]; BYTES],
    words: Box<[Word; WINDOW_WORDS]>,
    used: usize,
    ready: usize,
}

impl<'a> Words<'a> {
    pub(super) fn new(
        small: [&'a [u8]; 2],
        pointers: [&'a [u8]; 4],
        others: &'a [Word],
    ) -> Words<'a> {
        Words { others, small: Window::new(small), pointers: Window::new(pointers) }
    }

    pub(super) fn are_used_up(&self) -> bool {
        self.others.is_empty() && self.small.is_used_up() && self.pointers.is_used_up()
    }

    /// Writes the listed words of the lines in `mask`, which has a bit for each of `tags`. In a key their other
    /// words become zero. `None` if the tags list more words than are left.
    pub(super) fn merge_into(
        &mut self,
        lines: &mut Lines,
        mask: u64,
        tags: &[[u8; 4]],
        is_key: bool,
        vectors: Vectors,
    ) -> Option<()> {
        #[cfg(target_arch = "x86_64")]
        if vectors.is_avx512() {
            #[expect(unsafe_code, reason = "vector instructions are chosen at run time")]
            // SAFETY: the host has the features.
            return unsafe { self.merge_with_avx512(lines, mask, tags, is_key) };
        }
        let mut words = self.take(tags)?;
        for (line, &tags) in set_bits(mask).zip(tags) {
            if is_key {
                lines[line] = [0; LINE_SIZE];
            }
            merge_line(&mut lines[line], u32::from_le_bytes(tags), &mut words);
        }
        Some(())
    }

    /// Exactly the words that `tags` list, for each kind but the first.
    #[inline(always)]
    fn take(&mut self, tags: &[[u8; 4]]) -> Option<[&[Word]; KINDS - 1]> {
        let mut counts = [0; KINDS - 1];
        for &tags in tags {
            for (count, bits) in counts.iter_mut().zip(by_kind(u32::from_le_bytes(tags))) {
                *count += bits.count_ones();
            }
        }
        let [others, small, pointers] = counts.map(|count| count as usize);
        Some([
            self.others.split_off(..others)?,
            self.small.take(small)?,
            self.pointers.take(pointers)?,
        ])
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f,avx512bw,popcnt")]
    #[expect(unsafe_code, reason = "loads and stores of vectors take pointers")]
    fn merge_with_avx512(
        &mut self,
        lines: &mut Lines,
        mask: u64,
        tags: &[[u8; 4]],
        is_key: bool,
    ) -> Option<()> {
        use std::arch::x86_64::*;

        use super::{OTHER, POINTER, SMALL};

        let [mut others, mut small, mut pointers] = self.take(tags)?;
        let shifts = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
        for (line, &tags) in set_bits(mask).zip(tags) {
            let tags = _mm512_srlv_epi32(_mm512_set1_epi32(i32::from_le_bytes(tags)), shifts);
            let kinds = _mm512_and_si512(tags, _mm512_set1_epi32(KINDS as i32 - 1));
            let add = |merged, kind: usize, words: &mut &[Word]| {
                let places = _mm512_cmpeq_epi32_mask(kinds, _mm512_set1_epi32(kind as i32));
                let own = words.split_off(..places.count_ones() as usize)?;
                // Some hosts take far longer to spread words straight from memory.
                // SAFETY: it reads only the words of `own`.
                let own = unsafe {
                    _mm512_maskz_loadu_epi32(((1_u32 << own.len()) - 1) as u16, own.as_ptr().cast())
                };
                Some(_mm512_mask_expand_epi32(merged, places, own))
            };
            let merged = add(_mm512_setzero_si512(), OTHER, &mut others)?;
            let merged = add(add(merged, SMALL, &mut small)?, POINTER, &mut pointers)?;
            let written = if is_key { !0 } else { _mm512_test_epi32_mask(kinds, kinds) };
            // SAFETY: a line is as long as a vector.
            unsafe { _mm512_mask_storeu_epi32(lines[line].as_mut_ptr().cast(), written, merged) };
        }
        Some(())
    }
}

impl<'a, const BYTES: usize> Window<'a, BYTES> {
    fn new(columns: [&'a [u8]; BYTES]) -> Window<'a, BYTES> {
        Window { columns, words: Box::new([[0; _]; _]), used: 0, ready: 0 }
    }

    fn is_used_up(&self) -> bool {
        self.used == self.columns[0].len()
    }

    /// `count` is at most a page's.
    #[inline(always)]
    fn take(&mut self, count: usize) -> Option<&[Word]> {
        if self.used + count > self.ready {
            self.columns = self.columns.map(|column| &column[self.used..]);
            (self.used, self.ready) = (0, self.columns[0].len().min(WINDOW_WORDS));
            let columns = self.columns.map(|column| &column[..self.ready]);
            for (place, word) in self.words[..self.ready].iter_mut().enumerate() {
                let bytes = (0..BYTES).map(|byte| u32::from(columns[byte][place]) << (8 * byte));
                *word = bytes.sum::<u32>().to_le_bytes();
            }
        }
        let words = self.words[..self.ready].get(self.used..self.used + count)?;
        self.used += count;
        Some(words)
    }
}

/// For each kind but the first, the lower bits of the tags that name it.
#[inline(always)]
fn by_kind(tags: u32) -> [u32; KINDS - 1] {
    let (low, high) = (tags & LOW_TAG_BITS, tags >> 1 & LOW_TAG_BITS);
    [low & !high, high & !low, low & high]
}

#[inline(always)]
fn merge_line(line: &mut Line, tags: u32, words: &mut [&[Word]; KINDS - 1]) {
    let line = line.as_chunks_mut().0;
    for (bits, words) in by_kind(tags).into_iter().zip(words) {
        let own = words.split_off(..bits.count_ones() as usize).expect("they were counted");
        for (bit, word) in set_bits(bits.into()).zip(own) {
            line[bit / TAG_BITS % LINE_WORDS] = *word;
        }
    }
}
