//! Keeps sealed summaries in memory while they fit, and on the local disk when they do not.
//!
//! Summaries that the disk does not have take no more than a fixed *share* of memory. Copies of the
//! others stay too, up to an *allowance* that follows what the rest of the process leaves idle. They
//! can be let go at once, so a replay never waits for them to be written.
//!
//! It is only a cache. A summary that cannot be written, or does not read back as it was, is
//! reported lost, and the pipeline seals its epoch again. When the disk has no room, summaries
//! stay in memory beyond their share for a moment, while the pipeline gets rid of some.

mod folder;
mod ledger;
mod moving;

use std::{
    collections::BTreeMap,
    io::{
        self,
        ErrorKind::{NotFound, StorageFull},
    },
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use contrail_disk::Reserve;
use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;
use contrail_scheduler::{Sealed, Series};
use contrail_summary::Summary;

use self::{
    folder::{Folder, Label, Place},
    ledger::{Backing, Entry, Ledger, SlotId},
    moving::Bounds,
};
use crate::driver::lock;

#[derive(Debug)]
pub(crate) struct Shelf {
    folder: Folder,
    share_bytes: u64,
    /// Less than the share only while the process is short of memory.
    allowance_bytes: AtomicU64,
    /// A slot's last handle takes this lock as it goes, so none may be dropped under it.
    ledger: Mutex<Ledger>,
    /// In memory or on the disk, the epochs that are still being sealed included.
    bytes_by_series: Mutex<BTreeMap<Series, u64>>,
    /// The epochs that [`Shelf::save`] would write.
    unsaved: Mutex<Vec<Weak<Epoch>>>,
    /// Once closed, dropping an epoch leaves its saved files for the next engine.
    closed: AtomicBool,
    /// Whether a thread of its own is moving summaries to the disk.
    is_shrinking: AtomicBool,
    readers: AtomicU32,
    /// Whether a summary on the disk has just come to be expected.
    has_news: AtomicBool,
}

#[derive(Debug)]
pub(crate) struct Epoch {
    shelf: Arc<Shelf>,
    label: Label,
    slots: Vec<Arc<Slot>>,
    /// Its folder, if it has been saved.
    saved: Mutex<Option<PathBuf>>,
}

#[derive(Debug)]
struct Slot {
    shelf: Arc<Shelf>,
    /// Its file must have been written under this name, wherever it has moved since.
    name: String,
    bytes: u64,
    series: Series,
    id: SlotId,
    /// Locked for as long as the disk is in use, and before the ledger if both are.
    file: Mutex<Option<Place>>,
}

pub(crate) type Saved = Vec<(Series, Span, Arc<dyn Sealed>)>;

impl Shelf {
    /// Also returns the epochs saved there before, oldest first.
    pub(crate) fn open(
        cache: Option<&Path>,
        share_bytes: u64,
        reserve: Reserve,
    ) -> io::Result<(Arc<Shelf>, Saved)> {
        let shelf = Arc::new(Shelf {
            folder: Folder::open(cache, reserve)?,
            share_bytes,
            allowance_bytes: share_bytes.into(),
            ledger: Mutex::default(),
            bytes_by_series: Mutex::default(),
            unsaved: Mutex::default(),
            closed: AtomicBool::new(false),
            is_shrinking: AtomicBool::new(false),
            readers: AtomicU32::new(0),
            has_news: AtomicBool::new(false),
        });
        let adopt = |found: folder::Found| {
            let slot = |(index, (file, bytes))| {
                let slot = shelf.slot(&found.label, index, bytes, None);
                *lock(&slot.file) = Some(shelf.folder.adopt(file, bytes));
                slot
            };
            let slots = found.files.into_iter().enumerate().map(slot).collect();
            let epoch = Epoch {
                shelf: shelf.clone(),
                label: found.label,
                slots,
                saved: Mutex::new(Some(found.path)),
            };
            (found.label.series, found.label.span, Arc::new(epoch) as Arc<dyn Sealed>)
        };
        let saved = shelf.folder.saved().into_iter().map(adopt).collect();
        Ok((shelf, saved))
    }

    pub(crate) fn begin(self: &Arc<Self>, series: Series, span: Span) -> Epoch {
        let label = Label::new(series, span);
        Epoch { shelf: self.clone(), label, slots: Vec::new(), saved: Mutex::default() }
    }

    /// `end` may be earlier than the one that it was begun with.
    pub(crate) fn finish(&self, mut epoch: Epoch, end: InstructionCount) -> Arc<dyn Sealed> {
        epoch.label.span.end = end;
        let epoch = Arc::new(epoch);
        let mut unsaved = lock(&self.unsaved);
        unsaved.retain(|epoch| epoch.strong_count() > 0);
        unsaved.push(Arc::downgrade(&epoch));
        epoch
    }

    pub(crate) fn save(&self) -> io::Result<()> {
        if !self.folder.keeps_summaries() {
            return Ok(());
        }
        let unsaved = std::mem::take(&mut *lock(&self.unsaved));
        unsaved.iter().filter_map(Weak::upgrade).try_for_each(|epoch| epoch.save())
    }

    pub(crate) fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub(crate) fn resident_bytes(&self) -> u64 {
        lock(&self.ledger).totals().resident
    }

    /// What it has beyond its share, and would give back if the memory were wanted.
    pub(crate) fn borrowed_bytes(&self) -> u64 {
        self.resident_bytes().saturating_sub(self.share_bytes)
    }

    /// How much fits neither in memory nor on the disk, and the series that takes the most room.
    pub(crate) fn shortage(&self) -> Option<(u64, Series)> {
        let room_bytes = self.room_bytes();
        let bytes_by_series = lock(&self.bytes_by_series);
        let shortage = bytes_by_series.values().sum::<u64>().saturating_sub(room_bytes);
        let (&largest, _) = bytes_by_series.iter().max_by_key(|(_, bytes)| **bytes)?;
        (shortage > 0).then_some((shortage, largest))
    }

    /// What memory and disk can take, those that they have included.
    pub(crate) fn room_bytes(&self) -> u64 {
        self.share_bytes + self.folder.room_bytes()
    }

    /// Lets summaries take this much memory. It does not wait.
    pub(crate) fn allow(self: &Arc<Self>, bytes: u64) {
        self.allowance_bytes.store(bytes, Relaxed);
        self.start_shrinking();
        if self.next_to_read().is_some_and(|(_, fits)| fits) {
            self.start_reading();
        }
    }

    /// For when all turns have been given. Any sooner, it would displace what is about to be expected.
    pub(crate) fn read_what_is_expected(self: &Arc<Self>) {
        if self.has_news.swap(false, Relaxed) {
            self.start_reading();
        }
    }

    /// Whether a query expects a summary that there is no room to read.
    pub(crate) fn wants_memory(&self) -> bool {
        self.next_to_read().is_some_and(|(_, fits)| !fits)
    }

    /// Whether [`Shelf::catch_up`] is due, since the allowance falls faster than the disk writes.
    pub(crate) fn is_behind(&self) -> bool {
        self.resident_bytes() > self.bounds_with_grace().resident_bytes
    }

    pub(crate) fn catch_up(&self) {
        self.drop_copies(self.bounds_with_grace().resident_bytes);
    }

    /// Gives back at once all that it has beyond its share.
    pub(crate) fn retreat(&self) {
        self.allowance_bytes.fetch_min(self.share_bytes, Relaxed);
        self.drop_copies(self.share_bytes);
    }

    /// Moves as many summaries to the disk as it has room for. None is read ahead until memory is
    /// allowed again.
    pub(crate) fn shed(&self) {
        self.allowance_bytes.store(0, Relaxed);
        self.shrink(self.bounds());
    }

    /// Empties memory, even if that loses summaries.
    pub(crate) fn jettison(&self) {
        self.shrink(Bounds { resident_bytes: 0, unwritten_bytes: 0, most_unwritten_bytes: 0 });
    }

    fn next_to_read(&self) -> Option<(SlotId, bool)> {
        lock(&self.ledger).next_to_read(self.allowance_bytes.load(Relaxed))
    }

    fn slot(
        self: &Arc<Self>,
        label: &Label,
        index: usize,
        bytes: u64,
        summary: Option<Arc<Summary>>,
    ) -> Arc<Slot> {
        *lock(&self.bytes_by_series).entry(label.series).or_default() += bytes;
        let mut ledger = lock(&self.ledger);
        let slot = Arc::new(Slot {
            shelf: self.clone(),
            name: label.part(index),
            bytes,
            series: label.series,
            id: ledger.next_id(),
            file: Mutex::default(),
        });
        ledger.add(&slot, summary);
        slot
    }
}

impl Epoch {
    pub(crate) fn push(&mut self, summary: Summary) {
        let (shelf, bytes) = (&self.shelf, summary.memory_bytes() as u64);
        let slot = shelf.slot(&self.label, self.slots.len(), bytes, Some(Arc::new(summary)));
        shelf.shrink(if slot.is_bulky() { shelf.bounds() } else { shelf.bounds_with_grace() });
        shelf.start_shrinking();
        self.slots.push(slot);
    }

    fn save(&self) -> io::Result<()> {
        // Fetching them would push others out of memory, to be written twice.
        let summary = |index: usize| {
            let slot = &self.slots[index];
            let read = || lock(&slot.file).as_ref()?.read(&slot.name).ok().map(Arc::new);
            slot.in_memory().or_else(read)
        };
        let saved = match self.shelf.folder.save(&self.label, self.slots.len(), summary) {
            // A summary that is lost, or has no room, only costs the next engine a replay.
            Err(error) if matches!(error.kind(), NotFound | StorageFull) => return Ok(()),
            saved => saved?,
        };
        for (slot, (file, bytes)) in self.slots.iter().zip(saved.files) {
            *lock(&slot.file) = Some(self.shelf.folder.adopt(file, bytes));
            slot.change(|entry| entry.backing = Backing::Written);
        }
        *lock(&self.saved) = Some(saved.path);
        Ok(())
    }
}

impl Sealed for Epoch {
    fn summary_count(&self) -> usize {
        self.slots.len()
    }

    fn bytes(&self) -> u64 {
        self.slots.iter().map(|slot| slot.bytes).sum()
    }

    fn summary(&self, index: usize) -> Option<Arc<Summary>> {
        self.slots[index].fetch()
    }

    fn is_in_memory(&self) -> bool {
        self.slots.iter().all(|slot| slot.in_memory().is_some())
    }

    fn expect(&self, index: usize, turn: u64) {
        if self.slots[index].change(|entry| entry.expect(turn)) {
            self.shelf.has_news.store(true, Relaxed);
        }
    }

    fn read_ahead(&self, index: usize) {
        if self.slots[index].change(Entry::expect_at_once) {
            self.shelf.start_reading();
        }
    }
}

impl Drop for Epoch {
    fn drop(&mut self) {
        if let Some(path) = lock(&self.saved).take().filter(|_| !self.shelf.closed.load(Relaxed)) {
            _ = std::fs::remove_dir_all(path);
        }
    }
}

impl Slot {
    /// Summaries under `index` are ten times the size, and would push out all the others.
    fn is_bulky(&self) -> bool {
        self.series.policy == Policy::Index
    }

    fn change<T>(&self, change: impl FnOnce(&mut Entry) -> T) -> T {
        lock(&self.shelf.ledger).change(self.id, change)
    }

    fn in_memory(&self) -> Option<Arc<Summary>> {
        self.change(|entry| entry.summary.clone())
    }

    /// A pass is waiting, so it waits for no write.
    fn fetch(&self) -> Option<Arc<Summary>> {
        let resident = lock(&self.shelf.ledger).touch(self.id);
        resident.or_else(|| {
            let summary = self.read();
            self.shelf.catch_up();
            self.shelf.start_shrinking();
            summary
        })
    }

    fn read(&self) -> Option<Arc<Summary>> {
        let file = lock(&self.file);
        // Another thread may have been reading it.
        let summary = self.in_memory().or_else(|| {
            let read = file.as_ref()?.read(&self.name);
            let read =
                read.inspect_err(|error| tracing::warn!(%error, "a summary on the disk is lost"));
            read.ok().map(Arc::new)
        });
        self.change(|entry| {
            (entry.summary, entry.is_being_read) = (summary.clone(), false);
            if summary.is_none() {
                entry.backing = Backing::Lost;
            }
        });
        summary
    }

    fn write(&self, summary: &Summary) {
        let mut file = lock(&self.file);
        if file.is_none() {
            let place = self.shelf.folder.spill(&self.name, summary).inspect_err(|error| {
                tracing::warn!(%error, "dropping a summary that cannot be written to the disk");
            });
            *file = place.ok();
        }
        self.change(|entry| match *file {
            Some(_) => entry.backing = Backing::Written,
            None => (entry.backing, entry.summary) = (Backing::Lost, None),
        });
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let entry = lock(&self.shelf.ledger).remove(self.id);
        drop(entry);
        let mut bytes_by_series = lock(&self.shelf.bytes_by_series);
        let bytes = bytes_by_series.entry(self.series).or_default();
        *bytes -= self.bytes;
        if *bytes == 0 {
            bytes_by_series.remove(&self.series);
        }
    }
}

#[cfg(test)]
mod tests;
