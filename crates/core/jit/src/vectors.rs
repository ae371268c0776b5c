//! What marking does to a whole line, in AVX-512 and in a form for every host. Both give the same.

#![expect(unsafe_code, reason = "vector instructions are chosen at run time")]

use contrail_machine::{LINE_SIZE, set_bits};

pub(crate) type Line = [u8; LINE_SIZE];

/// Which instructions marking uses. Only those that the host has can be named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vectors {
    is_avx512: bool,
}

/// A `mask` has a bit for each byte of a line, and stands for the words that have any of those.
pub(crate) trait LineOperations {
    /// Clears the marks, each of which is zero or all ones.
    fn take_marks(marks: &mut Line) -> u64;

    fn append_words(line: &Line, mask: u64, words: &mut Vec<u32>);

    /// Takes the words from the end of `words`.
    fn restore_words(line: &mut Line, mask: u64, words: &mut &[u32]);
}

pub(crate) struct Portable;

/// Only code that has checked [`Vectors::is_avx512`] may use it.
#[cfg(target_arch = "x86_64")]
pub(crate) struct Avx512;

/// Calls a function that is generic over [`LineOperations`], and is always inlined.
macro_rules! with_vectors {
    ($vectors:expr, $function:ident($($argument:expr),*)) => {
        match $vectors.is_avx512() {
            // SAFETY: the host has the features.
            #[cfg(target_arch = "x86_64")]
            true => unsafe {
                $crate::vectors::with_avx512(
                    #[inline(always)]
                    || $function::<$crate::vectors::Avx512>($($argument),*),
                )
            },
            _ => $function::<$crate::vectors::Portable>($($argument),*),
        }
    };
}
pub(crate) use with_vectors;

impl Vectors {
    pub const PORTABLE: Vectors = Vectors { is_avx512: false };

    pub fn best() -> Vectors {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("popcnt")
        {
            return Vectors { is_avx512: true };
        }
        Vectors::PORTABLE
    }

    /// If so, the host has `avx512f`, `avx512bw` and `popcnt`.
    pub fn is_avx512(self) -> bool {
        self.is_avx512
    }
}

impl LineOperations for Portable {
    #[inline(always)]
    fn take_marks(marks: &mut Line) -> u64 {
        /// Keeps another bit of each of eight marks, and adds them up in the highest byte.
        const BITS: u64 = 0x8040_2010_0804_0201;
        const SUM: u64 = 0x0101_0101_0101_0101;
        let marks = std::mem::replace(marks, [0; _]);
        let eights = marks.as_chunks().0.iter().rev().copied().map(u64::from_le_bytes);
        eights.fold(0, |mask, eight| mask << 8 | (eight & BITS).wrapping_mul(SUM) >> 56)
    }

    #[inline(always)]
    fn append_words(line: &Line, mask: u64, words: &mut Vec<u32>) {
        let all = line.as_chunks().0;
        match word_starts(mask) {
            EVERY_WORD => words.extend(all.iter().copied().map(u32::from_ne_bytes)),
            some => set_bits(some).for_each(|byte| words.push(u32::from_ne_bytes(all[byte / 4]))),
        }
    }

    #[inline(always)]
    fn restore_words(line: &mut Line, mask: u64, words: &mut &[u32]) {
        let starts = word_starts(mask);
        for (byte, word) in set_bits(starts).zip(take_last(words, starts.count_ones())) {
            line.as_chunks_mut().0[byte / 4] = word.to_ne_bytes();
        }
    }
}

const EVERY_WORD: u64 = 0x1111_1111_1111_1111;

/// A bit for the first byte of each word.
#[inline(always)]
fn word_starts(mask: u64) -> u64 {
    let pairs = mask | mask >> 1;
    (pairs | pairs >> 2) & EVERY_WORD
}

#[inline(always)]
fn take_last<'a>(words: &mut &'a [u32], count: u32) -> &'a [u32] {
    words.split_off(words.len() - count as usize..).expect("the range is within them")
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,popcnt")]
pub(crate) fn with_avx512(work: impl FnOnce()) {
    work();
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{Avx512, Line, LineOperations, take_last};

    impl LineOperations for Avx512 {
        #[inline(always)]
        fn take_marks(marks: &mut Line) -> u64 {
            let marks = std::mem::replace(marks, [0; _]);
            // SAFETY: the host has the features, and a line is a whole vector.
            unsafe { _mm512_movepi8_mask(_mm512_loadu_si512(marks.as_ptr().cast())) }
        }

        #[inline(always)]
        fn append_words(line: &Line, mask: u64, words: &mut Vec<u32>) {
            let chosen = chosen_words(mask);
            words.reserve(line.len() / 4);
            // SAFETY: the host has the features, and there is room for a whole vector.
            unsafe {
                let line = _mm512_loadu_si512(line.as_ptr().cast());
                let end = words.as_mut_ptr().add(words.len());
                _mm512_storeu_si512(end.cast(), _mm512_maskz_compress_epi32(chosen, line));
                words.set_len(words.len() + chosen.count_ones() as usize);
            }
        }

        #[inline(always)]
        fn restore_words(line: &mut Line, mask: u64, words: &mut &[u32]) {
            let chosen = chosen_words(mask);
            let old = take_last(words, chosen.count_ones());
            // SAFETY: the host has the features, and only as many words are read as were chosen.
            unsafe {
                let old = _mm512_maskz_expandloadu_epi32(chosen, old.as_ptr().cast());
                _mm512_mask_storeu_epi32(line.as_mut_ptr().cast(), chosen, old);
            }
        }
    }

    #[inline(always)]
    fn chosen_words(mask: u64) -> u16 {
        // SAFETY: the host has the features.
        unsafe {
            let bytes = _mm512_movm_epi8(mask);
            _mm512_test_epi32_mask(bytes, bytes)
        }
    }
}
