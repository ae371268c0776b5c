//! Keeps sealed summaries in memory while they fit, and on the local disk when they do not.
//!
//! It is only a cache. A summary that cannot be written, or does not read back as it was, is
//! reported lost, and the pipeline seals its epoch again.

mod folder;

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use contrail_epoch::Summary;
use contrail_machine::{InstructionCount, Span};
use contrail_pipeline::{Sealed, Series};

use self::folder::{Folder, Label};
use crate::driver::lock;

#[derive(Debug)]
pub(crate) struct Shelf {
    folder: Folder,
    memory_bytes: u64,
    resident: Mutex<Resident>,
    /// The epochs that [`Shelf::save`] would write.
    unsaved: Mutex<Vec<Weak<Epoch>>>,
    /// Once closed, dropping an epoch leaves its saved files for the next engine.
    closed: AtomicBool,
}

/// The summaries in memory, least recently used first.
#[derive(Debug, Default)]
struct Resident {
    slots: BTreeMap<u64, Weak<Slot>>,
    bytes: u64,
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
    contents: Mutex<Contents>,
    /// Its key among the resident slots, or 0. It changes only under their lock.
    used_at: AtomicU64,
}

#[derive(Debug)]
struct Contents {
    summary: Option<Arc<Summary>>,
    file: Option<PathBuf>,
}

pub(crate) type Saved = Vec<(Series, Span, Arc<dyn Sealed>)>;

impl Shelf {
    /// Also returns the epochs saved there before, oldest first.
    pub(crate) fn open(cache: Option<&Path>, memory_bytes: u64) -> io::Result<(Arc<Shelf>, Saved)> {
        let shelf = Arc::new(Shelf {
            folder: Folder::open(cache)?,
            memory_bytes,
            resident: Mutex::default(),
            unsaved: Mutex::default(),
            closed: AtomicBool::new(false),
        });
        let adopt = |found: folder::Found| {
            let slot = |(index, (file, bytes))| {
                shelf.slot(
                    found.label.part(index),
                    bytes,
                    Contents { summary: None, file: Some(file) },
                )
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

    /// Moves every summary to the disk.
    pub(crate) fn shed(&self) {
        self.shrink_to(0);
    }

    fn slot(self: &Arc<Self>, name: String, bytes: u64, contents: Contents) -> Arc<Slot> {
        let (contents, used_at) = (Mutex::new(contents), AtomicU64::new(0));
        Arc::new(Slot { shelf: self.clone(), name, bytes, contents, used_at })
    }

    /// Notes that a slot is in memory and has just been used, and makes room for it.
    fn touch(&self, slot: &Arc<Slot>) {
        let mut resident = lock(&self.resident);
        resident.forget(slot);
        resident.clock += 1;
        resident.bytes += slot.bytes;
        let now = resident.clock;
        slot.used_at.store(now, Relaxed);
        resident.slots.insert(now, Arc::downgrade(slot));
        drop(resident);
        self.shrink_to(self.memory_bytes);
    }

    fn shrink_to(&self, bytes: u64) {
        loop {
            let mut resident = lock(&self.resident);
            if resident.bytes <= bytes {
                return;
            }
            let Some(oldest) = resident.slots.values().find_map(Weak::upgrade) else { return };
            resident.forget(&oldest);
            drop(resident);

            let mut contents = lock(&oldest.contents);
            if let Err(error) = oldest.write(&mut contents) {
                tracing::warn!(%error, "dropping a summary that cannot be written to the disk");
            }
            contents.summary = None;
        }
    }
}

impl Resident {
    fn forget(&mut self, slot: &Slot) {
        if self.slots.remove(&slot.used_at.swap(0, Relaxed)).is_some() {
            self.bytes -= slot.bytes;
        }
    }
}

impl Epoch {
    pub(crate) fn push(&mut self, summary: Summary) {
        let (name, bytes) = (self.label.part(self.slots.len()), summary.memory_bytes() as u64);
        let slot =
            self.shelf.slot(name, bytes, Contents { summary: Some(Arc::new(summary)), file: None });
        self.shelf.touch(&slot);
        self.slots.push(slot);
    }

    fn save(&self) -> io::Result<()> {
        let mut contents: Vec<_> = self.slots.iter().map(|slot| lock(&slot.contents)).collect();
        for (slot, contents) in self.slots.iter().zip(&mut contents) {
            slot.write(contents)?;
        }
        let files: Option<Vec<_>> =
            contents.iter_mut().map(|contents| contents.file.as_mut()).collect();
        if let Some(files) = files {
            *lock(&self.saved) = Some(self.shelf.folder.save(&self.label, files)?);
        }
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
        let slot = &self.slots[index];
        let mut contents = lock(&slot.contents);
        if contents.summary.is_none() {
            let read = folder::read(contents.file.as_ref()?, &slot.name);
            let read =
                read.inspect_err(|error| tracing::warn!(%error, "a summary on the disk is lost"));
            contents.summary = Some(Arc::new(read.ok()?));
        }
        let summary = contents.summary.clone();
        drop(contents);
        self.shelf.touch(slot);
        summary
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
    fn write(&self, contents: &mut Contents) -> io::Result<()> {
        if let Contents { summary: Some(summary), file: file @ None } = contents {
            *file = Some(self.shelf.folder.write(&self.name, summary)?);
        }
        Ok(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        lock(&self.shelf.resident).forget(self);
        if let Some(file) = &lock(&self.contents).file {
            self.shelf.folder.remove_if_scratch(file);
        }
    }
}
