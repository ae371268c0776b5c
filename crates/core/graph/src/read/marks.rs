//! A set of nodes, as a paged bitmap for each tier.

use crate::keys::{Run, TIER_SHIFT, TIERS, number_of};

const PAGE_WORDS: usize = 1 << 9;
const PAGE_KEYS: u64 = PAGE_WORDS as u64 * 64;

type Page = [u64; PAGE_WORDS];

#[derive(Default)]
pub(crate) struct Marks {
    /// Only numbers from here on can be marked.
    floor: u64,
    tiers: [Vec<Option<Box<Page>>>; TIERS],
    pages: usize,
}

impl Marks {
    pub(crate) fn from(floor: u64) -> Marks {
        Marks { floor, ..Marks::default() }
    }

    #[inline]
    pub(crate) fn contains(&self, key: u64) -> bool {
        let Some(index) = number_of(key).checked_sub(self.floor) else { return false };
        self.word(key, index) >> (index % 64) & 1 == 1
    }

    pub(crate) fn any_within(&self, keys: Run) -> bool {
        let Run { mut start, end } = self.indexes(keys);
        let end = end.min(self.tiers[(keys.start >> TIER_SHIFT) as usize].len() as u64 * PAGE_KEYS);
        while start < end {
            if self.page(keys.start, start).is_none() {
                start = (start + 1).next_multiple_of(PAGE_KEYS);
                continue;
            }
            match self.word(keys.start, start) >> (start % 64) {
                0 => start = (start + 1).next_multiple_of(64),
                bits => return start + u64::from(bits.trailing_zeros()) < end,
            }
        }
        false
    }

    /// Returns whether it is new. Its number must not be below the floor.
    #[inline]
    pub(crate) fn insert(&mut self, key: u64) -> bool {
        let index = number_of(key) - self.floor;
        let (word, bit) = (self.word_mut(key, index), 1 << (index % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    /// The keys are of one tier. Those below the floor are left out.
    #[inline]
    pub(crate) fn insert_all(&mut self, keys: Run) {
        let Run { mut start, end } = self.indexes(keys);
        while start < end {
            let count = (end - start).min(64 - start % 64);
            *self.word_mut(keys.start, start) |= u64::MAX >> (64 - count) << (start % 64);
            start += count;
        }
    }

    /// Frees the pages of the key's tier that lie wholly below it.
    pub(crate) fn forget_below(&mut self, key: u64) {
        let pages = &mut self.tiers[(key >> TIER_SHIFT) as usize];
        let count = (number_of(key).saturating_sub(self.floor) / PAGE_KEYS) as usize;
        self.pages -= pages.iter_mut().take(count).filter_map(Option::take).count();
    }

    pub(crate) fn bytes(&self) -> usize {
        self.pages * size_of::<Page>()
    }

    #[inline]
    fn indexes(&self, keys: Run) -> Run {
        let start = number_of(keys.start);
        let end = start + keys.len();
        Run { start: start.saturating_sub(self.floor), end: end.saturating_sub(self.floor) }
    }

    /// `tier` is any key of the tier.
    #[inline]
    fn page(&self, tier: u64, index: u64) -> Option<&Page> {
        self.tiers[(tier >> TIER_SHIFT) as usize].get((index / PAGE_KEYS) as usize)?.as_deref()
    }

    #[inline]
    fn word(&self, tier: u64, index: u64) -> u64 {
        self.page(tier, index).map_or(0, |page| page[(index / 64) as usize % PAGE_WORDS])
    }

    #[inline]
    fn word_mut(&mut self, tier: u64, index: u64) -> &mut u64 {
        let (pages, at) = (&mut self.tiers[(tier >> TIER_SHIFT) as usize], index / PAGE_KEYS);
        if pages.len() <= at as usize {
            pages.resize(at as usize + 1, None);
        }
        let page = pages[at as usize].get_or_insert_with(|| {
            self.pages += 1;
            bytemuck::zeroed_box()
        });
        &mut page[(index / 64) as usize % PAGE_WORDS]
    }
}
