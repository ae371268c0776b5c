//! Guest memory: one flat mapping that the host backs only where it is touched.

use std::{
    fmt, io,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

use memmap2::{MmapMut, MmapOptions};

use crate::{Address, LINE_SIZE, density::Density};

pub const MEMORY_START: u32 = 0x0001_0000;
/// One past the last address.
pub const MEMORY_END: u32 = 0x8000_0000;
pub const PAGE_SIZE: usize = 4096;
const PAGE_COUNT: usize = MEMORY_END as usize / PAGE_SIZE;

/// Meant to be reused from one replay to the next, because the first touch of fresh memory can
/// cost the host seconds for each GiB.
pub struct Memory {
    bytes: MmapMut,
    /// For every 32-bit address, so that generated code needs no check of its bounds.
    states: Box<[PageState]>,
    /// Every page that is not known to be zero, in the order of first use.
    used: Vec<Page>,
    changed: Vec<Page>,
    /// The runs of read-only pages, in ascending order. With these, the check of a call's buffer
    /// does not depend on its size, which may be a gigabyte however few bytes arrive.
    protected: Vec<Range<usize>>,
    /// Those of the installed program.
    pub(crate) look_ups: crate::LookUps,
    density: Density,
    era: Era,
    page_limit: usize,
}

/// While a memory's era lasts, a page that has been written stays freely writable. No two memories
/// share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era(u64);

/// The number of a 4 KiB page that lies within memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Page(u32);

/// A store to a `Changed` page needs no bookkeeping, so one comparison serves both the protection
/// of code and the tracking of changes.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum PageState {
    Zero,
    Unchanged,
    Changed,
    ReadOnly,
}

impl Era {
    fn new() -> Era {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Era(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

impl Page {
    pub fn new(number: u32) -> Option<Page> {
        (MEMORY_START as usize / PAGE_SIZE..PAGE_COUNT)
            .contains(&(number as usize))
            .then_some(Page(number))
    }

    pub fn number(self) -> u32 {
        self.0
    }

    pub fn address(self) -> Address {
        Address(self.0 * PAGE_SIZE as u32)
    }

    fn bytes(self) -> Range<usize> {
        self.0 as usize * PAGE_SIZE..(self.0 as usize + 1) * PAGE_SIZE
    }
}

/// Memory as generated code sees it. The pointers last until the memory is next used.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct RawMemory {
    /// Address 0, followed by [`MEMORY_END`] bytes.
    pub bytes: *mut u8,
    /// A byte for each page of the 32-bit address space.
    pub states: *const u8,
}

impl RawMemory {
    /// The state of a page that lies in memory and may be written with no more ado.
    pub const FREELY_WRITABLE: u8 = PageState::Changed as u8;
    pub const READ_ONLY: u8 = PageState::ReadOnly as u8;
}

impl Memory {
    pub fn new() -> io::Result<Memory> {
        Ok(Memory {
            bytes: MmapOptions::new().len(MEMORY_END as usize).no_reserve_swap().map_anon()?,
            states: vec![PageState::Zero; 1 << (32 - PAGE_SIZE.ilog2())].into(),
            used: Vec::new(),
            changed: Vec::new(),
            protected: Vec::new(),
            look_ups: crate::LookUps::default(),
            density: Density::new(),
            era: Era::new(),
            page_limit: PAGE_COUNT,
        })
    }

    /// `None` unless all of the bytes are within memory. An empty buffer may be anywhere.
    pub fn read(&self, address: Address, len: u32) -> Option<&[u8]> {
        Some(&self.bytes[buffer(address, len)?])
    }

    /// `None` unless all of the bytes may be written. Their pages count as changed.
    pub fn write(&mut self, address: Address, len: u32) -> Option<&mut [u8]> {
        if !self.is_writable(address, len) {
            return None;
        }
        let range = buffer(address, len)?;
        for page in pages(&range) {
            self.note_change(page);
        }
        Some(&mut self.bytes[range])
    }

    pub fn is_writable(&self, address: Address, len: u32) -> bool {
        buffer(address, len).is_some_and(|range| {
            let pages = pages(&range);
            let below = self.protected.partition_point(|run| run.end <= pages.start);
            self.protected.get(below).is_none_or(|run| run.start >= pages.end)
        })
    }

    /// The machine stops at the first store or call that takes it past this many used pages, and
    /// must not be run again. Loading a program lifts the limit.
    pub fn limit_pages(&mut self, limit: usize) {
        self.page_limit = limit;
    }

    pub fn exceeds_page_limit(&self) -> bool {
        self.used.len() > self.page_limit
    }

    /// The addresses of each run of read-only pages, in ascending order. Runs may share a page.
    pub fn read_only(&self) -> impl Iterator<Item = Range<u32>> {
        let address = |page: usize| (page * PAGE_SIZE) as u32;
        self.protected.iter().map(move |run| address(run.start)..address(run.end))
    }

    /// For an observer, which is shown the memory and not the program.
    pub fn look_ups(&self) -> &crate::LookUps {
        &self.look_ups
    }

    pub fn raw(&mut self) -> RawMemory {
        RawMemory { bytes: self.bytes.as_mut_ptr(), states: self.states.as_ptr().cast() }
    }

    /// Every line by its number, for giving lines back what they held earlier. No page counts as
    /// changed by that, so the memory's state hash can no longer be followed.
    pub fn lines_to_rewind(&mut self) -> &mut [[u8; LINE_SIZE]] {
        self.bytes.as_chunks_mut().0
    }

    pub fn era(&self) -> Era {
        self.era
    }

    pub fn page(&self, page: Page) -> &[u8] {
        &self.bytes[page.bytes()]
    }

    /// Every page that may hold something other than zeros, in no particular order.
    pub fn used_pages(&self) -> &[Page] {
        &self.used
    }

    /// The pages written since the last call, or since the program was loaded, in ascending order.
    pub fn take_changed_pages(&mut self) -> Vec<Page> {
        let mut changed = std::mem::take(&mut self.changed);
        changed.sort_unstable();
        self.era = Era::new();
        for page in &changed {
            self.states[page.0 as usize] = PageState::Unchanged;
        }
        changed
    }

    #[inline(always)]
    pub(crate) fn load<const N: usize>(&self, address: u32) -> Option<[u8; N]> {
        if address < MEMORY_START {
            return None;
        }
        let start = address as usize;
        self.bytes.get(start..start + N)?.try_into().ok()
    }

    #[inline(always)]
    pub(crate) fn store<const N: usize>(&mut self, address: u32, value: [u8; N]) -> Option<()> {
        let start = address as usize;
        let within_page = start % PAGE_SIZE <= PAGE_SIZE - N;
        if within_page && self.states.get(start / PAGE_SIZE) == Some(&PageState::Changed) {
            self.bytes[start..start + N].copy_from_slice(&value);
            return Some(());
        }
        self.store_slowly(Address(address), &value)
    }

    #[cold]
    fn store_slowly(&mut self, address: Address, value: &[u8]) -> Option<()> {
        self.write(address, value.len() as u32)?.copy_from_slice(value);
        (!self.exceeds_page_limit()).then_some(())
    }

    /// Makes every page zero and writable.
    pub(crate) fn clear(&mut self) {
        for page in self.used.drain(..) {
            self.bytes[page.bytes()].fill(0);
        }
        self.states[..PAGE_COUNT].fill(PageState::Zero);
        self.changed.clear();
        self.protected.clear();
        self.density.clear();
        self.page_limit = PAGE_COUNT;
        self.era = Era::new();
    }

    /// How many more pages may be used, which becomes `count`.
    pub(crate) fn replace_spare_pages(&mut self, count: usize) -> usize {
        let limit = std::mem::replace(&mut self.page_limit, self.used.len() + count);
        limit.saturating_sub(self.used.len())
    }

    /// Segments must be protected in ascending order of address.
    pub(crate) fn protect(&mut self, address: Address, len: u32) {
        let range = buffer(address, len).expect("the loader checks that segments lie in memory");
        self.states[pages(&range)].fill(PageState::ReadOnly);
        self.protected.push(pages(&range));
    }

    fn note_change(&mut self, page: usize) {
        let before = std::mem::replace(&mut self.states[page], PageState::Changed);
        if before == PageState::Zero {
            self.used.push(Page(page as u32));
            if let Some(region) = self.density.add(page) {
                prefer_huge_page(&self.bytes, region);
            }
        }
        if before != PageState::Changed {
            self.changed.push(Page(page as u32));
        }
    }
}

impl fmt::Debug for Memory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Memory({} pages used)", self.used.len())
    }
}

/// If the host refuses, the pages stay small.
fn prefer_huge_page(bytes: &MmapMut, region: Range<usize>) {
    #[cfg(target_os = "linux")]
    let _ = bytes.advise_range(memmap2::Advice::HugePage, region.start, region.len());
    #[cfg(not(target_os = "linux"))]
    let _ = (bytes, region);
}

fn buffer(address: Address, len: u32) -> Option<Range<usize>> {
    if len == 0 {
        return Some(0..0);
    }
    let end = address.0.checked_add(len)?;
    (address.0 >= MEMORY_START && end <= MEMORY_END).then_some(address.0 as usize..end as usize)
}

fn pages(bytes: &Range<usize>) -> Range<usize> {
    bytes.start / PAGE_SIZE..bytes.end.div_ceil(PAGE_SIZE)
}
