//! Which parts of a guest's memory deserve the host's huge pages.
//!
//! They make a large heap much faster to reach, but a guest that touches one page in each would
//! take 512 times its due. So a region gets one only when the region below it has filled, as under
//! a growing heap, and only while the guest has made good use of those that it has had.

use std::ops::Range;

use crate::{MEMORY_END, PAGE_SIZE};

const REGION_BYTES: usize = 2 << 20;
const REGION_PAGES: usize = REGION_BYTES / PAGE_SIZE;
/// Unused pages within huge ones may be this fraction of all that are used, and two regions more.
const USED_PAGES_PER_IDLE_PAGE: usize = 8;

pub(crate) struct Density {
    regions: Vec<Region>,
    used_pages: usize,
    idle_pages: usize,
}

#[derive(Clone, Copy, Default)]
struct Region {
    used_pages: usize,
    is_huge: bool,
}

impl Density {
    pub(crate) fn new() -> Density {
        let regions = vec![Region::default(); MEMORY_END as usize / REGION_BYTES];
        Density { regions, used_pages: 0, idle_pages: 0 }
    }

    /// Call it before a page's first use. Returns the bytes that should become a huge page, if any.
    pub(crate) fn add(&mut self, page: usize) -> Option<Range<usize>> {
        let index = page / REGION_PAGES;
        let below = index.checked_sub(1).map_or(0, |below| self.regions[below].used_pages);
        let region = &mut self.regions[index];
        let promotes = !region.is_huge
            && region.used_pages == 0
            && below >= REGION_PAGES / 2
            && self.idle_pages <= REGION_PAGES + self.used_pages / USED_PAGES_PER_IDLE_PAGE;
        if promotes {
            region.is_huge = true;
            self.idle_pages += REGION_PAGES;
        }
        region.used_pages += 1;
        self.used_pages += 1;
        self.idle_pages -= usize::from(region.is_huge);
        promotes.then(|| index * REGION_BYTES..(index + 1) * REGION_BYTES)
    }

    /// No page is in use any more, but the huge ones stay huge.
    pub(crate) fn clear(&mut self) {
        self.regions.iter_mut().for_each(|region| region.used_pages = 0);
        self.used_pages = 0;
        self.idle_pages =
            self.regions.iter().filter(|region| region.is_huge).count() * REGION_PAGES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn huge_regions(pages: impl Iterator<Item = usize>) -> usize {
        let mut density = Density::new();
        pages.filter_map(|page| density.add(page)).count()
    }

    #[test]
    fn a_growing_heap_gets_huge_pages_and_a_sparse_one_gets_few() {
        let pages = || 0..90 * REGION_PAGES;
        assert_eq!(huge_regions(pages()), 89);
        assert_eq!(huge_regions(pages().step_by(3)), 0);
        // Every other region is full, and the rest have one page.
        let bait = |page: &usize| page % (2 * REGION_PAGES) <= REGION_PAGES;
        assert!(huge_regions(pages().filter(bait)) <= 45 / USED_PAGES_PER_IDLE_PAGE + 2);
    }
}
