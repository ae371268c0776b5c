//! The guest's memory as it was at the last checkpoint.
//!
//! The guest waits while its pages are compared with these, and the time goes on waiting for
//! memory. So each page is visited once for everything, and several threads share the pages.

use std::{num::NonZero, thread};

use contrail_machine::{MEMORY_END, Memory, PAGE_SIZE, Page};

use super::{LINE_SIZE, Line, PAGE_HEADER_SIZE, page_header, set_bits, xor};
use crate::state_hash::{PageHash, StateHasher};

type Lines = [Line; PAGE_SIZE / LINE_SIZE];

/// More would add little, since they all share the host's memory.
const MOST_THREADS: usize = 6;
/// Starting a thread costs about as much as comparing a few dozen pages.
const LEAST_PAGES_A_THREAD: usize = 512;

#[derive(Debug)]
pub(super) struct Snapshot {
    /// By number. A page that is missing is zero.
    pages: Vec<Option<Box<Lines>>>,
    parts: Vec<Part>,
}

/// What one thread has found.
#[derive(Debug, Default)]
struct Part {
    hashes: Vec<(Page, PageHash)>,
    /// As it is stored. It is left unfinished if it grows too large to be of use.
    delta: Vec<u8>,
    delta_size: usize,
}

impl Snapshot {
    pub(super) fn of(memory: &Memory) -> Snapshot {
        let mut pages = vec![None; MEMORY_END as usize / PAGE_SIZE];
        for &page in memory.used_pages() {
            pages[page.number() as usize] = Some(Box::new(*lines(memory, page)));
        }
        let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS);
        Snapshot { pages, parts: (0..threads).map(|_| Part::default()).collect() }
    }

    /// Brings itself and `hasher` up to date with the `changed` pages, which ascend. Returns the
    /// pieces of the delta, unless they would take more than `allowance` bytes.
    pub(super) fn catch_up(
        &mut self,
        memory: &Memory,
        changed: &[Page],
        hasher: &mut StateHasher,
        allowance: usize,
    ) -> Option<Vec<&[u8]>> {
        let share = changed.len().div_ceil(self.parts.len()).max(LEAST_PAGES_A_THREAD);
        let parts = &mut self.parts[..changed.len().div_ceil(share)];
        thread::scope(|scope| {
            let mut below = &mut self.pages[..];
            for (index, (changed, part)) in changed.chunks(share).zip(&mut *parts).enumerate().rev()
            {
                let own = below.split_off_mut(changed[0].number() as usize..);
                let own = own.expect("the pages ascend");
                let mut compare = move || part.compare(memory, changed, own, allowance);
                if index == 0 {
                    compare();
                } else {
                    scope.spawn(compare);
                }
            }
        });
        for &(page, hash) in parts.iter().flat_map(|part| &part.hashes) {
            hasher.set(page, hash);
        }
        let size: usize = parts.iter().map(|part| part.delta_size).sum();
        (size <= allowance).then(|| parts.iter().map(|part| &part.delta[..]).collect())
    }
}

impl Part {
    /// `earlier` starts with the first of the `changed` pages.
    fn compare(
        &mut self,
        memory: &Memory,
        changed: &[Page],
        earlier: &mut [Option<Box<Lines>>],
        allowance: usize,
    ) {
        self.hashes.clear();
        self.delta.clear();
        self.delta_size = 0;
        for &page in changed {
            let now = lines(memory, page);
            let earlier = &mut earlier[(page.number() - changed[0].number()) as usize];
            let is_first_use = earlier.is_none();
            let earlier = earlier.get_or_insert_with(|| Box::new([[0; LINE_SIZE]; _]));
            let mask = differing_lines(now, earlier);
            // A restored machine must know every page that was written, since zeros carry taint too.
            if mask == 0 && !is_first_use {
                continue;
            }
            self.hashes.push((page, PageHash::of(page, memory)));
            self.delta_size += PAGE_HEADER_SIZE + mask.count_ones() as usize * LINE_SIZE;
            if self.delta_size <= allowance {
                self.delta.extend(page_header(page, mask));
                set_bits(mask).for_each(|line| self.delta.extend(xor(&earlier[line], &now[line])));
            }
            set_bits(mask).for_each(|line| earlier[line] = now[line]);
        }
    }
}

pub(super) fn lines(memory: &Memory, page: Page) -> &Lines {
    memory.page(page).as_chunks().0.try_into().expect("a page is whole lines")
}

/// Bit `n` is set if line `n` of the two pages differs.
pub(super) fn differing_lines(left: &Lines, right: &Lines) -> u64 {
    left.iter().zip(right).enumerate().fold(0, |mask, (line, (left, right))| {
        let words = xor(left, right);
        let any = words.as_chunks().0.iter().fold(0, |any, &word| any | u64::from_ne_bytes(word));
        mask | u64::from(any != 0) << line
    })
}
