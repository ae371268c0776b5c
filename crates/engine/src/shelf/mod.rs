//! Keeps sealed summaries in memory while they fit, and on the local disk when they do not.
//!
//! It is only a cache. A summary that cannot be written, or does not read back as it was, is
//! reported lost, and the pipeline seals its epoch again. When the disk has no room, summaries
//! stay in memory beyond their share for a moment, while the pipeline gets rid of some.

mod folder;

use std::{
    collections::BTreeMap,
    io::{
        self,
        ErrorKind::{NotFound, StorageFull},
    },
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use contrail_disk::Reserve;
use contrail_epoch::Summary;
use contrail_machine::{InstructionCount, Span};
use contrail_pipeline::{Sealed, Series};
use contrail_query::Policy;

use self::folder::{Folder, Label, Place};
use crate::driver::lock;

#[derive(Debug)]
pub(crate) struct Shelf {
    folder: Folder,
    memory_bytes: u64,
    resident: Mutex<Resident>,
    /// In memory or on the disk, the epochs that are still being sealed included.
    bytes_by_series: Mutex<BTreeMap<Series, u64>>,
    /// The epochs that [`Shelf::save`] would write.
    unsaved: Mutex<Vec<Weak<Epoch>>>,
    /// Once closed, dropping an epoch leaves its saved files for the next engine.
    closed: AtomicBool,
    /// Whether a thread of its own is moving summaries to the disk.
    is_spilling: AtomicBool,
}

/// The summaries in memory, least recently used first.
#[derive(Debug, Default)]
struct Resident {
    slots: BTreeMap<u64, Weak<Slot>>,
    bytes: u64,
    /// The same again, for the bulky ones alone.
    bulky_slots: BTreeMap<u64, Weak<Slot>>,
    bulky_bytes: u64,
    clock: u64,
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
    /// Locked for as long as the disk is in use, and before `summary` if both are.
    file: Mutex<Option<Place>>,
    /// Locked only for a moment, so that nobody waits for a write in order to read.
    summary: Mutex<Option<Arc<Summary>>>,
    /// Its key among the resident slots, or 0. It changes only under their lock.
    used_at: AtomicU64,
}

/// When memory is full, bulky summaries leave first until they have only this percentage of it.
const BULKY_SHARE: u64 = 25;
/// Within this percentage over their share, only those who bring bulky summaries wait for the disk.
const GRACE: u64 = 15;
/// While the disk has no room, summaries may pass their share of memory by this percentage.
const OVERDRAFT: u64 = 30;
/// A summary is read ahead only if this many would fit, or it might leave again before its turn.
const LEAST_SUMMARIES_TO_READ_AHEAD: u64 = 16;

pub(crate) type Saved = Vec<(Series, Span, Arc<dyn Sealed>)>;

impl Shelf {
    /// Also returns the epochs saved there before, oldest first.
    pub(crate) fn open(
        cache: Option<&Path>,
        memory_bytes: u64,
        reserve: Reserve,
    ) -> io::Result<(Arc<Shelf>, Saved)> {
        let shelf = Arc::new(Shelf {
            folder: Folder::open(cache, reserve)?,
            memory_bytes,
            resident: Mutex::default(),
            bytes_by_series: Mutex::default(),
            unsaved: Mutex::default(),
            closed: AtomicBool::new(false),
            is_spilling: AtomicBool::new(false),
        });
        let adopt = |found: folder::Found| {
            let slot = |(index, (file, bytes))| {
                let slot = shelf.slot(&found.label, index, bytes);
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
        lock(&self.resident).bytes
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
        self.memory_bytes + self.folder.room_bytes()
    }

    /// Moves as many summaries to the disk as it has room for.
    pub(crate) fn shed(&self) {
        self.shrink(0, self.most_bytes(self.memory_bytes));
    }

    /// Empties memory, even if that loses summaries.
    pub(crate) fn jettison(&self) {
        self.shrink(0, 0);
    }

    fn slot(self: &Arc<Self>, label: &Label, index: usize, bytes: u64) -> Arc<Slot> {
        *lock(&self.bytes_by_series).entry(label.series).or_default() += bytes;
        Arc::new(Slot {
            shelf: self.clone(),
            name: label.part(index),
            bytes,
            series: label.series,
            file: Mutex::default(),
            summary: Mutex::default(),
            used_at: AtomicU64::new(0),
        })
    }

    /// Notes that a slot is in memory and has just been used, and makes room for it.
    fn touch(self: &Arc<Self>, slot: &Arc<Slot>) {
        let mut resident = lock(&self.resident);
        resident.forget(slot);
        resident.clock += 1;
        resident.bytes += slot.bytes;
        let now = resident.clock;
        slot.used_at.store(now, Relaxed);
        resident.slots.insert(now, Arc::downgrade(slot));
        if slot.is_bulky() {
            resident.bulky_slots.insert(now, Arc::downgrade(slot));
            resident.bulky_bytes += slot.bytes;
        }
        drop(resident);
        if slot.is_bulky() {
            return self.shrink_to(self.memory_bytes);
        }
        self.shrink_to(self.memory_bytes + self.memory_bytes / 100 * GRACE);
        if self.resident_bytes() > self.memory_bytes && !self.is_spilling.swap(true, Relaxed) {
            let shelf = self.clone();
            if thread::Builder::new().name("spill".into()).spawn(move || shelf.spill()).is_err() {
                self.spill();
            }
        }
    }

    fn spill(&self) {
        self.shrink_to(self.memory_bytes);
        self.is_spilling.store(false, Relaxed);
        // Somebody may have added more just then, and counted on this thread.
        self.shrink_to(self.memory_bytes);
    }

    fn most_bytes(&self, share_bytes: u64) -> u64 {
        share_bytes + self.memory_bytes / 100 * OVERDRAFT
    }

    fn shrink_to(&self, bytes: u64) {
        self.shrink(bytes, self.most_bytes(bytes));
    }

    /// Only past `most_bytes` does it drop what the disk has no room for.
    fn shrink(&self, bytes: u64, most_bytes: u64) {
        while self.resident_bytes() > bytes {
            let spare_bytes = self.folder.spare_bytes();
            let mut resident = lock(&self.resident);
            let must_shrink = resident.bytes > most_bytes;
            let is_crowded = resident.bulky_bytes > self.memory_bytes / 100 * BULKY_SHARE;
            let bulky = resident.bulky_slots.values().take_while(|_| is_crowded);
            // A slot's last handle takes this lock as it goes, so none is dropped until it is free.
            let mut passed_over = Vec::new();
            let mut slots = bulky.chain(resident.slots.values()).filter_map(Weak::upgrade);
            let oldest = slots.find(|slot| {
                passed_over.push(slot.clone());
                must_shrink || slot.bytes <= spare_bytes || slot.is_on_disk()
            });
            oldest.iter().for_each(|oldest| resident.forget(oldest));
            drop(resident);
            let Some(oldest) = oldest else { return };

            let mut file = lock(&oldest.file);
            if let Err(error) = oldest.write(&mut file) {
                tracing::warn!(%error, "dropping a summary that cannot be written to the disk");
            }
            let summary = lock(&oldest.summary).take();
            drop(summary);
        }
    }
}

impl Resident {
    fn forget(&mut self, slot: &Slot) {
        let used_at = slot.used_at.swap(0, Relaxed);
        if self.slots.remove(&used_at).is_some() {
            self.bytes -= slot.bytes;
        }
        if self.bulky_slots.remove(&used_at).is_some() {
            self.bulky_bytes -= slot.bytes;
        }
    }
}

impl Epoch {
    pub(crate) fn push(&mut self, summary: Summary) {
        let slot = self.shelf.slot(&self.label, self.slots.len(), summary.memory_bytes() as u64);
        *lock(&slot.summary) = Some(Arc::new(summary));
        self.shelf.touch(&slot);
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

    fn read_ahead(&self, index: usize) {
        let slot = self.slots[index].clone();
        let fits = slot.bytes <= self.shelf.memory_bytes / LEAST_SUMMARIES_TO_READ_AHEAD;
        if fits && slot.in_memory().is_none() {
            // Without the thread, the summary is read when it is needed.
            _ = thread::Builder::new().name("read-ahead".into()).spawn(move || drop(slot.fetch()));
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

    fn is_on_disk(&self) -> bool {
        self.file.try_lock().is_ok_and(|file| file.is_some())
    }

    fn in_memory(&self) -> Option<Arc<Summary>> {
        lock(&self.summary).clone()
    }

    fn fetch(self: &Arc<Self>) -> Option<Arc<Summary>> {
        let summary = self.in_memory().or_else(|| self.read())?;
        self.shelf.touch(self);
        Some(summary)
    }

    fn read(&self) -> Option<Arc<Summary>> {
        let file = lock(&self.file);
        // Another thread may have been reading it.
        self.in_memory().or_else(|| {
            let read = file.as_ref()?.read(&self.name);
            let read =
                read.inspect_err(|error| tracing::warn!(%error, "a summary on the disk is lost"));
            let summary = Arc::new(read.ok()?);
            Some(lock(&self.summary).insert(summary).clone())
        })
    }

    fn write(&self, file: &mut Option<Place>) -> io::Result<()> {
        if let Some(summary) = self.in_memory().filter(|_| file.is_none()) {
            *file = Some(self.shelf.folder.spill(&self.name, &summary)?);
        }
        Ok(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        lock(&self.shelf.resident).forget(self);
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
