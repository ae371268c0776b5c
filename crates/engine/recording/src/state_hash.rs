//! The state hash, by which a replay knows that it has come to where the recorder was.
//!
//! It guards against mistakes, not forgery: the chunks' hashes do that. So pages go through XXH3,
//! which keeps up with memory, and their hashes are summed, so that only changed pages are read.

use contrail_machine::{Cpu, Machine, Memory, PAGE_SIZE, Page};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateHash(pub(crate) [u8; 16]);

#[derive(Clone, Debug, Default)]
pub(crate) struct StateHasher {
    pages: FxHashMap<Page, u128>,
    sum: u128,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PageHash(u128);

impl PageHash {
    pub(crate) fn of(page: Page, memory: &Memory) -> PageHash {
        // A page of zeros counts for nothing, so it does not matter whether it was ever touched.
        match memory.page(page) {
            bytes if bytes == [0; PAGE_SIZE] => PageHash(0),
            bytes => PageHash(XxHash3_128::oneshot_with_seed(page.number().into(), bytes)),
        }
    }
}

impl StateHasher {
    pub(crate) fn new(memory: &Memory) -> StateHasher {
        let mut hasher = StateHasher::default();
        for &page in memory.used_pages() {
            hasher.update(page, memory);
        }
        hasher
    }

    fn update(&mut self, page: Page, memory: &Memory) {
        self.set(page, PageHash::of(page, memory));
    }

    pub(crate) fn set(&mut self, page: Page, PageHash(hash): PageHash) {
        let before = self.pages.insert(page, hash).unwrap_or(0);
        self.sum = self.sum.wrapping_sub(before).wrapping_add(hash);
    }

    /// Every page changed since the last hash must have been passed to [`set`](Self::set).
    pub(crate) fn hash(&self, cpu: &Cpu) -> StateHash {
        let state =
            postcard::to_stdvec(&(cpu, self.sum.to_le_bytes())).expect("numbers always encode");
        StateHash(XxHash3_128::oneshot(&state).to_le_bytes())
    }

    pub(crate) fn catch_up(&mut self, machine: &mut Machine) -> StateHash {
        for page in machine.memory.take_changed_pages() {
            self.update(page, &machine.memory);
        }
        self.hash(&machine.cpu)
    }
}
