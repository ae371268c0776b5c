//! A quick test of whether a run may overlap any of a shard's places.
//!
//! Merging two long lists that interleave costs a mispredicted branch at nearly every step. Drawing
//! one into a bitmap and holding the other against it costs none.

use std::ops::{Range, RangeInclusive};

use crate::{overlap::Placed, shard::SHARD_PLACES};

pub(crate) struct Stencil {
    shard: Range<u32>,
    words: [u64; (SHARD_PLACES / PLACES_PER_BIT / u64::BITS) as usize],
}

/// Guests mostly write whole words, so this errs seldom.
const PLACES_PER_BIT: u32 = 4;

impl Stencil {
    /// Each of `items` must overlap `shard`.
    pub(crate) fn new(shard: Range<u32>, items: impl Iterator<Item = impl Placed>) -> Stencil {
        let mut stencil = Stencil { shard, words: [0; _] };
        items.for_each(|item| {
            let (words, [first, last]) = stencil.locate(item.places());
            match &mut stencil.words[words] {
                [only] => *only |= first & last,
                [low, between @ .., high] => {
                    (*low, *high) = (*low | first, *high | last);
                    between.fill(u64::MAX);
                }
                [] => unreachable!("no item is empty"),
            }
        });
        stencil
    }

    #[inline]
    pub(crate) fn may_overlap(&self, places: Range<u32>) -> bool {
        let (words, [first, last]) = self.locate(places);
        match &self.words[words] {
            [only] => only & first & last != 0,
            [low, high] => low & first | high & last != 0,
            _ => true,
        }
    }

    /// The words that have the bits of `places`, and those bits in the first and in the last.
    #[inline]
    fn locate(&self, places: Range<u32>) -> (RangeInclusive<usize>, [u64; 2]) {
        let Range { start, end } = self.shard;
        let [first, last] = [places.start.max(start), places.end.min(end) - 1]
            .map(|place| (place - start) / PLACES_PER_BIT);
        let masks = [u64::MAX << (first % u64::BITS), u64::MAX >> (!last % u64::BITS)];
        ((first / u64::BITS) as usize..=(last / u64::BITS) as usize, masks)
    }
}
