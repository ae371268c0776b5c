//! A set of small numbers, which are added and listed a range at a time.

use std::ops::Range;

use crate::link::vertices::{mask, runs_of};

#[derive(Default)]
pub(super) struct Bits(Vec<u64>);

impl Bits {
    /// Empties it, and makes room for the numbers below `end`.
    pub(super) fn reset(&mut self, end: u32) {
        self.0.clear();
        self.0.resize(end.div_ceil(u64::BITS) as usize, 0);
    }

    #[inline]
    pub(super) fn insert(&mut self, numbers: Range<u32>) {
        by_word(numbers).for_each(|(word, bits)| self.0[word as usize] |= bits);
    }

    #[inline]
    pub(super) fn contains(&self, number: u32) -> bool {
        self.0[(number / u64::BITS) as usize] >> (number % u64::BITS) & 1 == 1
    }

    /// Its members among `numbers`, in ascending ranges that may touch.
    #[inline]
    pub(super) fn within(&self, numbers: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        by_word(numbers).flat_map(|(at, bits)| runs_of(self.0[at as usize] & bits, at * u64::BITS))
    }
}

#[inline]
fn by_word(Range { mut start, end }: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    std::iter::from_fn(move || {
        let part = start..end.min((start | (u64::BITS - 1)).saturating_add(1));
        start = part.end;
        (!part.is_empty()).then(|| (part.start / u64::BITS, mask(part)))
    })
}
