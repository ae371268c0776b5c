//! Moves summaries between memory and the disk, mostly on threads of the shelf's own.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use super::{
    Shelf, Slot,
    ledger::{Backing, Entry},
};
use crate::driver::lock;

/// How much may stay in memory.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    pub(super) resident_bytes: u64,
    /// Of the summaries that the disk does not have.
    pub(super) unwritten_bytes: u64,
    /// With more of those than this, what the disk has no room for is lost.
    pub(super) most_unwritten_bytes: u64,
}

/// Within this percentage of the share over their bounds, only those who bring bulky summaries wait
/// for the disk.
const GRACE: u64 = 15;
/// While the disk has no room, summaries may pass their share of memory by this percentage.
const OVERDRAFT: u64 = 30;
/// Each reads and hashes about a gigabyte a second, if the disk can keep up.
const MOST_READERS: u32 = 8;

impl Shelf {
    pub(super) fn bounds(&self) -> Bounds {
        Bounds {
            resident_bytes: self.allowance_bytes.load(Relaxed),
            unwritten_bytes: self.share_bytes,
            most_unwritten_bytes: self.share_bytes + self.share_bytes / 100 * OVERDRAFT,
        }
    }

    pub(super) fn bounds_with_grace(&self) -> Bounds {
        let (bounds, grace) = (self.bounds(), self.share_bytes / 100 * GRACE);
        Bounds {
            resident_bytes: bounds.resident_bytes + grace,
            unwritten_bytes: bounds.unwritten_bytes + grace,
            ..bounds
        }
    }

    /// Writes summaries out and lets them go until they are within `bounds`, if the disk allows.
    pub(super) fn shrink(&self, bounds: Bounds) {
        while self.is_past(bounds) {
            let spare_bytes = self.folder.spare_bytes();
            let mut ledger = lock(&self.ledger);
            let totals = ledger.totals();
            let must_write = totals.unwritten > bounds.unwritten_bytes;
            let must_leave = totals.foreseen() > bounds.resident_bytes;
            let may_lose = totals.unwritten > bounds.most_unwritten_bytes;
            let helps = |entry: &Entry| match entry.backing {
                Backing::Unwritten => {
                    (must_write || must_leave) && (may_lose || entry.bytes <= spare_bytes)
                }
                Backing::Written => must_leave,
                Backing::Writing | Backing::Lost => false,
            };
            let Some(id) = ledger.next_to_leave(bounds.resident_bytes, helps) else { return };
            let (slot, summary) = ledger.change(id, |entry| match entry.backing {
                Backing::Written => (None, entry.leave()),
                _ => {
                    entry.backing = Backing::Writing;
                    (entry.slot.upgrade(), entry.summary.clone())
                }
            });
            drop(ledger);
            if let (Some(slot), Some(summary)) = (slot, summary) {
                slot.write(&summary);
            }
        }
    }

    /// Lets go of summaries that the disk has, which waits for no write.
    pub(super) fn drop_copies(&self, resident_bytes: u64) {
        let is_copy = |entry: &Entry| entry.backing == Backing::Written;
        let next = || {
            let mut ledger = lock(&self.ledger);
            let is_past = ledger.totals().resident > resident_bytes;
            let id = is_past.then(|| ledger.next_to_leave(resident_bytes, is_copy))??;
            ledger.change(id, Entry::leave)
        };
        std::iter::from_fn(next).for_each(drop);
    }

    /// Comes within the bounds, without making the caller wait.
    pub(super) fn start_shrinking(self: &Arc<Self>) {
        if self.is_past(self.bounds()) && !self.is_shrinking.swap(true, Relaxed) {
            let shelf = self.clone();
            let shrink = move || {
                shelf.shrink(shelf.bounds());
                shelf.is_shrinking.store(false, Relaxed);
                // Somebody may have added more just then, and counted on this thread.
                shelf.shrink(shelf.bounds());
            };
            if thread::Builder::new().name("spill".into()).spawn(shrink).is_err() {
                self.is_shrinking.store(false, Relaxed);
            }
        }
    }

    /// Adds a thread that reads what is due. Without one, a summary is read when it is needed.
    pub(super) fn start_reading(self: &Arc<Self>) {
        let join = |readers| (readers < MOST_READERS).then_some(readers + 1);
        if self.readers.fetch_update(Relaxed, Relaxed, join).is_err() {
            return;
        }
        let shelf = self.clone();
        let read = move || {
            while let Some(slot) = shelf.take_next_to_read() {
                shelf.start_reading();
                shelf.shrink(shelf.bounds());
                slot.read();
            }
            shelf.readers.fetch_sub(1, Relaxed);
        };
        if thread::Builder::new().name("read-ahead".into()).spawn(read).is_err() {
            self.readers.fetch_sub(1, Relaxed);
        }
    }

    fn take_next_to_read(&self) -> Option<Arc<Slot>> {
        let mut ledger = lock(&self.ledger);
        let (id, fits) = ledger.next_to_read(self.allowance_bytes.load(Relaxed))?;
        ledger.change(id, |entry| {
            entry.is_being_read = fits;
            fits.then(|| entry.slot.upgrade())?
        })
    }

    fn is_past(&self, bounds: Bounds) -> bool {
        let totals = lock(&self.ledger).totals();
        totals.foreseen() > bounds.resident_bytes || totals.unwritten > bounds.unwritten_bytes
    }
}
