//! A set for each byte of the guest's memory.

use contrail_machine::{MEMORY_END, PAGE_SIZE};

use crate::sets::Set;

type Page = [Set; PAGE_SIZE];

/// A page exists only once something tainted has been stored in it.
pub(crate) struct Shadow {
    pages: Vec<Option<Box<Page>>>,
    page_count: usize,
}

impl Shadow {
    pub(crate) fn new() -> Shadow {
        Shadow { pages: vec![None; MEMORY_END as usize / PAGE_SIZE], page_count: 0 }
    }

    #[inline(always)]
    pub(crate) fn get(&self, address: u32) -> Set {
        let page = &self.pages[address as usize / PAGE_SIZE];
        page.as_ref().map_or(Set::EMPTY, |page| page[address as usize % PAGE_SIZE])
    }

    #[inline(always)]
    pub(crate) fn put(&mut self, address: u32, set: Set) {
        match &mut self.pages[address as usize / PAGE_SIZE] {
            Some(page) => page[address as usize % PAGE_SIZE] = set,
            None if set == Set::EMPTY => {}
            None => self.put_in_new_page(address, set),
        }
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = Set> + Clone {
        self.pages.iter().flatten().flat_map(|page| page.iter().copied())
    }

    /// In ascending order. Every byte of any other page has the empty set.
    pub(crate) fn page_addresses(&self) -> Vec<u32> {
        let pages = (0..MEMORY_END).step_by(PAGE_SIZE).zip(&self.pages);
        pages.filter(|(_, page)| page.is_some()).map(|(address, _)| address).collect()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        (self.page_count * size_of::<Page>()) as u64
    }

    #[cold]
    fn put_in_new_page(&mut self, address: u32, set: Set) {
        self.pages[address as usize / PAGE_SIZE] = Some(Box::new([Set::EMPTY; PAGE_SIZE]));
        self.page_count += 1;
        self.put(address, set);
    }
}
