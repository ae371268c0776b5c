//! Pages of linked graphs on the node's disk, for all of its tasks.
//!
//! The pages lie in the slots of one file, which has no name, so a crash leaves nothing behind. Each
//! page's hash stays in memory. A slot that is damaged, or is reused while it is being read, fails
//! that hash and is a miss. So no lock is held during a read or a write of the file.

use std::{
    collections::HashMap,
    fs::File,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use contrail_disk::{Disk, DiskCache, Reserve};
use contrail_recording::RecordingId;
use object_store::path::Path;

use crate::{lock, protocol::hash};

/// About two blocks of a graph. Fetching this much costs the store little more than one byte does.
pub(crate) const PAGE_BYTES: u64 = 64 << 10;
/// The cache grows only while more of the disk is free than it holds. It empties itself when others
/// have left less than this part of what it holds.
const LEAST_FREE_DIVISOR: u64 = 2;
/// What a slot takes of the memory: its entries in tables that grow by doubling, and its part of its object's name.
const SLOT_MEMORY_BYTES: u64 = 256;

/// An object of a graph. No two graphs have an object of the same name.
pub(crate) type ObjectId = Arc<(RecordingId, Path)>;
/// An object, and the index of one of its pages.
pub(crate) type PageId = (ObjectId, u64);

pub(crate) struct PageCache {
    disk: Disk,
    slots_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    file: Option<Arc<File>>,
    pages: HashMap<PageId, Page>,
    slots: Vec<Slot>,
    /// The next slot to be considered for eviction, which is by the clock algorithm.
    hand: usize,
}

#[derive(Clone, Copy)]
struct Page {
    slot: usize,
    /// An object's last page may be short.
    len: usize,
    hash: u128,
}

#[derive(Default)]
struct Slot {
    page: Option<PageId>,
    /// Whether it has been used since the hand last passed.
    is_referenced: bool,
}

impl PageCache {
    pub(crate) fn new(folder: PathBuf, bytes_max: u64) -> PageCache {
        let (disk, slots_max) = (Disk::new(folder, Reserve::USUAL), bytes_max / PAGE_BYTES);
        PageCache { disk, slots_max: slots_max as usize, state: Mutex::default() }
    }

    /// The same cache, with no more pages than it can list in `memory_bytes`.
    pub(crate) fn within_memory(self, memory_bytes: u64) -> PageCache {
        let slots_max = self.slots_max.min((memory_bytes / SLOT_MEMORY_BYTES) as usize);
        PageCache { slots_max, ..self }
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.slots_max > 0
    }

    pub(crate) fn has(&self, id: &PageId) -> bool {
        lock(&self.state).pages.contains_key(id)
    }

    /// Replaces `bytes` by the page, if there is a sound copy here. It waits for the disk.
    pub(crate) fn read(&self, id: &PageId, bytes: &mut Vec<u8>) -> bool {
        let mut state = lock(&self.state);
        let Some((page, file)) = state.pages.get(id).copied().zip(state.file.clone()) else {
            return false;
        };
        state.slots[page.slot].is_referenced = true;
        drop(state);
        bytes.resize(page.len, 0);
        let is_sound = file.read_exact_at(bytes, page.slot as u64 * PAGE_BYTES).is_ok()
            && hash(bytes) == page.hash;
        if !is_sound {
            lock(&self.state).pages.remove(id);
        }
        is_sound
    }

    /// Keeps consecutive pages of an object, as far as the disk allows. It waits for the disk.
    pub(crate) fn write(&self, (object, first): &PageId, bytes: &[u8]) {
        let may_grow = self.disk.spare_bytes() > self.bytes() + bytes.len() as u64;
        for (index, bytes) in (*first..).zip(bytes.chunks(PAGE_BYTES as usize)) {
            let id = (object.clone(), index);
            if self.has(&id) {
                continue;
            }
            let Some((file, slot)) = self.take_slot(&id, may_grow) else { return };
            if file.write_all_at(bytes, slot as u64 * PAGE_BYTES).is_err() {
                return;
            }
            let (page, mut state) =
                (Page { slot, len: bytes.len(), hash: hash(bytes) }, lock(&self.state));
            if state.slots.get(slot).is_some_and(|slot| slot.page.as_ref() == Some(&id)) {
                state.pages.insert(id, page);
            }
        }
    }

    pub(crate) fn clear(&self) {
        let old = std::mem::take(&mut *lock(&self.state));
        // Closing a large file takes long.
        std::thread::spawn(move || drop(old));
    }

    fn take_slot(&self, id: &PageId, may_grow: bool) -> Option<(Arc<File>, usize)> {
        if lock(&self.state).file.is_none() && may_grow {
            let file = tempfile::tempfile_in(self.disk.folder()).ok()?;
            lock(&self.state).file.get_or_insert(Arc::new(file));
        }
        let mut state = lock(&self.state);
        let file = state.file.clone()?;
        let slot = if may_grow && state.slots.len() < self.slots_max {
            state.slots.push(Slot::default());
            state.slots.len() - 1
        } else {
            state.evict()?
        };
        state.slots[slot].page = Some(id.clone());
        Some((file, slot))
    }
}

impl DiskCache for PageCache {
    fn bytes(&self) -> u64 {
        lock(&self.state).slots.len() as u64 * PAGE_BYTES
    }

    fn give_way(&self) {
        let bytes = self.bytes();
        if bytes > 0 && self.disk.spare_bytes() < bytes / LEAST_FREE_DIVISOR {
            self.clear();
        }
    }

    fn empty(&self) {
        let old = std::mem::take(&mut *lock(&self.state));
        drop(old);
    }
}

impl State {
    /// Returns the slot that it has emptied, if there are any slots.
    fn evict(&mut self) -> Option<usize> {
        loop {
            let index = self.hand.checked_rem(self.slots.len())?;
            self.hand = index + 1;
            let slot = &mut self.slots[index];
            if !std::mem::take(&mut slot.is_referenced) {
                // A page that was found damaged may have been written to another slot since.
                let is_here = |id: &PageId| self.pages.get(id).is_some_and(|it| it.slot == index);
                if let Some(id) = slot.page.take().filter(is_here) {
                    self.pages.remove(&id);
                }
                return Some(index);
            }
        }
    }
}

#[cfg(test)]
impl PageCache {
    pub(crate) fn file(&self) -> Option<Arc<File>> {
        lock(&self.state).file.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_of_pages_stays_within_its_memory_however_large_the_cache_may_be() {
        const MEMORY_BYTES: usize = 8 << 10;
        let object: ObjectId = Arc::new((RecordingId([1; 32]), "graph/0".into()));
        let cache =
            PageCache::new(std::env::temp_dir(), 1 << 40).within_memory(MEMORY_BYTES as u64);
        (0..200).for_each(|index| cache.write(&(object.clone(), index), &[7]));
        assert!(cache.has(&(object, 199)));
        let State { pages, slots, .. } = &*lock(&cache.state);
        let bytes =
            pages.capacity() * size_of::<(PageId, Page)>() + slots.capacity() * size_of::<Slot>();
        assert!(bytes <= MEMORY_BYTES, "{bytes}");
    }

    #[test]
    fn on_a_full_disk_the_cache_stops_growing_and_then_gives_way() {
        let object: ObjectId = Arc::new((RecordingId([1; 32]), "graph/0".into()));
        let (mut cache, page) = (PageCache::new(std::env::temp_dir(), 1 << 20), [7; 100]);
        cache.write(&(object.clone(), 0), &page);
        cache.give_way();
        assert_eq!(cache.bytes(), PAGE_BYTES);

        cache.disk = Disk::new(std::env::temp_dir(), Reserve::EVERYTHING);
        cache.write(&(object.clone(), 1), &page);
        assert_eq!(cache.bytes(), PAGE_BYTES);
        cache.give_way();
        cache.write(&(object.clone(), 2), &page);
        assert!(cache.bytes() == 0 && cache.file().is_none() && !cache.has(&(object, 1)));
    }
}
