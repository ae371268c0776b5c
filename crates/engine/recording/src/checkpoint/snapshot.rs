//! The guest's memory as it was at the last checkpoint.
//!
//! The guest waits while its pages are compared with these, and the time goes on waiting for
//! memory. So each page is visited once for everything, and several threads share the pages.

use std::{num::NonZero, thread};

use contrail_machine::{MEMORY_END, Memory, PAGE_SIZE, Page, set_bits};

use super::{
    Lines, ZERO_PAGE, differing_lines, lines,
    words::{Columns, Sorter},
};
use crate::state_hash::{PageHash, StateHasher};

/// More would add little, since they all share the host's memory.
const MOST_THREADS: usize = 6;
/// Starting a thread costs about as much as comparing a few dozen pages.
const LEAST_PAGES_A_THREAD: usize = 512;
/// Memory is cut into regions of this many pages. No thread's share and no segment ends within one, so the
/// stored bytes do not depend on the number of threads.
const REGION_PAGES: u32 = 128;

#[derive(Debug)]
pub(super) struct Snapshot {
    /// By number. A page that is missing is zero.
    pages: Vec<Option<Box<Lines>>>,
    threads: usize,
}

/// What one thread has found.
#[derive(Default)]
struct Part {
    hashes: Vec<(Page, PageHash)>,
    /// By region. They are left unfinished once they are too large to be of use.
    delta: Vec<Columns>,
    delta_size: usize,
}

impl Snapshot {
    pub(super) fn of(memory: &Memory) -> Snapshot {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Snapshot::with_threads(memory, cores.min(MOST_THREADS))
    }

    pub(super) fn with_threads(memory: &Memory, threads: usize) -> Snapshot {
        let mut pages = vec![None; MEMORY_END as usize / PAGE_SIZE];
        for &page in memory.used_pages() {
            pages[page.number() as usize] = Some(Box::new(*lines(memory, page)));
        }
        Snapshot { pages, threads }
    }

    pub(super) fn page(&self, page: Page) -> Option<&Lines> {
        self.pages[page.number() as usize].as_deref()
    }

    /// Brings itself and `hasher` up to date with the `changed` pages, which ascend. Returns the
    /// delta by region, unless it has been found to take more than `allowance` bytes.
    pub(super) fn catch_up(
        &mut self,
        memory: &Memory,
        changed: &[Page],
        hasher: &mut StateHasher,
        allowance: usize,
    ) -> Option<Vec<Columns>> {
        let shares = self.shares(changed);
        let mut below = &mut self.pages[..];
        let mut shares = Vec::from_iter(shares.into_iter().rev().map(|changed| {
            let own = below.split_off_mut(changed[0].number() as usize..);
            (changed, own.expect("the pages ascend"))
        }));
        shares.reverse();
        let parts = on_threads(shares, |(changed, own)| Part::of(memory, changed, own, allowance));
        for &(page, hash) in parts.iter().flat_map(|part| &part.hashes) {
            hasher.set(page, hash);
        }
        let size: usize = parts.iter().map(|part| part.delta_size).sum();
        (size <= allowance).then(|| parts.into_iter().flat_map(|part| part.delta).collect())
    }

    /// Brings only `hasher` up to date with the `changed` pages, which ascend.
    pub(super) fn hash(&self, memory: &Memory, changed: &[Page], hasher: &mut StateHasher) {
        let hash = |&page: &Page| (page, PageHash::of(page, memory));
        let parts =
            on_threads(self.shares(changed), |pages| Vec::from_iter(pages.iter().map(hash)));
        parts.into_iter().flatten().for_each(|(page, hash)| hasher.set(page, hash));
    }

    /// What a key holds of `pages`, which ascend, by region.
    pub(super) fn whole(&self, memory: &Memory, pages: &[Page]) -> Vec<Columns> {
        let parts = on_threads(self.shares(pages), |pages| {
            let sorter = &mut Sorter::new();
            Vec::from_iter(regions(pages).map(|region| {
                let mut columns = Columns::default();
                for &page in region {
                    let now = lines(memory, page);
                    columns.add(page, differing_lines(now, &ZERO_PAGE), [&ZERO_PAGE, now], sorter);
                }
                columns
            }))
        });
        parts.into_iter().flatten().collect()
    }

    /// Gives each thread about as many of the `pages`.
    fn shares<'a>(&self, pages: &'a [Page]) -> Vec<&'a [Page]> {
        batches(pages, pages.len().div_ceil(self.threads).max(LEAST_PAGES_A_THREAD)).collect()
    }
}

/// Cuts `pages` between regions, into parts that all but the last have at least `least` pages.
pub(super) fn batches(mut pages: &[Page], least: usize) -> impl Iterator<Item = &[Page]> {
    std::iter::from_fn(move || {
        let last = region_of(pages.get(least - 1).or(pages.last())?);
        pages.split_off(..pages.partition_point(|page| region_of(page) <= last))
    })
}

fn regions(pages: &[Page]) -> impl Iterator<Item = &[Page]> {
    pages.chunk_by(|page, next| region_of(page) == region_of(next))
}

fn region_of(page: &Page) -> u32 {
    page.number() / REGION_PAGES
}

/// The calling thread takes the first share.
fn on_threads<S: Send, T: Send>(shares: Vec<S>, work: impl Fn(S) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let (mut shares, work) = (shares.into_iter(), &work);
        let own = shares.next();
        let others = Vec::from_iter(shares.map(|share| scope.spawn(move || work(share))));
        let others = others.into_iter().map(|other| other.join().expect("it does not panic"));
        own.map(work).into_iter().chain(others).collect()
    })
}

impl Part {
    /// `earlier` starts with the first of the `changed` pages.
    fn of(
        memory: &Memory,
        changed: &[Page],
        earlier: &mut [Option<Box<Lines>>],
        allowance: usize,
    ) -> Part {
        let (mut part, sorter) = (Part::default(), &mut Sorter::new());
        for region in regions(changed) {
            let mut columns = Columns::default();
            for &page in region {
                let now = lines(memory, page);
                let earlier = &mut earlier[(page.number() - changed[0].number()) as usize];
                let is_first_use = earlier.is_none();
                let earlier = earlier.get_or_insert_with(|| Box::new(ZERO_PAGE));
                let mask = differing_lines(now, earlier);
                // A restored machine must know every page that was written, since zeros carry taint too.
                if mask == 0 && !is_first_use {
                    continue;
                }
                part.hashes.push((page, PageHash::of(page, memory)));
                if part.delta_size <= allowance {
                    columns.add(page, mask, [earlier, now], sorter);
                }
                set_bits(mask).for_each(|line| earlier[line] = now[line]);
            }
            part.delta_size += columns.size();
            part.delta.push(columns);
        }
        part
    }
}
