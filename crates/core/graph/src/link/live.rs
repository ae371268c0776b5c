//! A set of locations, such as those that hold something that a later epoch reads.

use std::{collections::BTreeMap, ops::Range};

use super::{
    shards::{PAGE, Stretch, by_page, pages_of},
    vertices::{mask, runs_of},
};

type Page = [u64; (PAGE / u64::BITS) as usize];

#[derive(Default)]
pub(crate) struct LiveSet {
    pages: BTreeMap<u32, Box<Page>>,
}

impl LiveSet {
    /// Adds some locations, and shows `added` those that it did not have.
    pub(crate) fn insert(&mut self, locations: Range<u32>, mut added: impl FnMut(Range<u32>)) {
        by_page(locations).for_each(|part| self.set(&[Stretch::of(part)], true, &mut added));
    }

    /// Adds or removes some locations, and shows `changed` those for which that is a change.
    #[inline]
    pub(super) fn set(
        &mut self,
        stretches: &[Stretch],
        is_live: bool,
        mut changed: impl FnMut(Range<u32>),
    ) {
        for stretches in pages_of(stretches) {
            let number = stretches[0].start / PAGE;
            let page = match (is_live, self.pages.get_mut(&number)) {
                (_, Some(page)) => page,
                (true, None) => self.pages.entry(number).or_insert_with(bytemuck::zeroed_box),
                (false, None) => continue,
            };
            stretches
                .iter()
                .for_each(|stretch| set_in(page, stretch.range(), is_live, &mut changed));
        }
    }
}

#[inline]
fn set_in(page: &mut Page, places: Range<u32>, is_live: bool, mut changed: impl FnMut(Range<u32>)) {
    let Range { start, end } = places;
    for first in (start - start % u64::BITS..end).step_by(u64::BITS as usize) {
        let word = &mut page[(first % PAGE / u64::BITS) as usize];
        let others = if is_live { !*word } else { *word };
        let bits = others & mask(start.max(first)..end.min(first + u64::BITS));
        *word ^= bits;
        runs_of(bits, first).for_each(&mut changed);
    }
}
