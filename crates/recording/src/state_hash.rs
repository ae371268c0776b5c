//! The state hash, by which a replay knows that it has come to where the recorder was.
//!
//! It guards against mistakes, not forgery: the chunks' hashes do that. So pages go through XXH3,
//! which keeps up with memory, and their hashes are summed, so that only changed pages are read.

use std::collections::HashMap;

use contrail_machine::{Cpu, Machine, Memory, PAGE_SIZE, Page};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateHash(pub(crate) [u8; 16]);

#[derive(Debug, Default)]
pub(crate) struct StateHasher {
    pages: HashMap<Page, u128>,
    sum: u128,
}

impl StateHasher {
    pub(crate) fn new(memory: &Memory) -> StateHasher {
        let mut hasher = StateHasher::default();
        for &page in memory.used_pages() {
            hasher.update(page, memory);
        }
        hasher
    }

    pub(crate) fn update(&mut self, page: Page, memory: &Memory) {
        // A page of zeros counts for nothing, so it does not matter whether it was ever touched.
        let hash = match memory.page(page) {
            bytes if bytes == [0; PAGE_SIZE] => 0,
            bytes => XxHash3_128::oneshot_with_seed(page.number().into(), bytes),
        };
        let before = self.pages.insert(page, hash).unwrap_or(0);
        self.sum = self.sum.wrapping_sub(before).wrapping_add(hash);
    }

    /// Every page changed since the last hash must have been passed to [`update`](Self::update).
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
