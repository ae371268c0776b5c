//! Which summaries are in memory, and which should leave or come back next.
//!
//! A pass visits its summaries once and in order, so the one least recently used is often the one
//! needed next. But the pipeline knows that order, and says when each is due. Those that nobody
//! expects leave first, and then those that are due last.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use contrail_scheduler::TICK;
use contrail_summary::Summary;

use super::Slot;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SlotId(u64);

#[derive(Debug, Default)]
pub(super) struct Ledger {
    entries: BTreeMap<SlotId, Entry>,
    totals: Totals,
    clock: u64,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    pub(super) resident: u64,
    /// The part of that which is nowhere else, and not on its way to the disk.
    pub(super) unwritten: u64,
    /// Another part.
    bulky: u64,
    being_read: u64,
    being_written: u64,
}

#[derive(Debug)]
pub(super) struct Entry {
    pub(super) slot: Weak<Slot>,
    pub(super) summary: Option<Arc<Summary>>,
    pub(super) backing: Backing,
    pub(super) is_being_read: bool,
    pub(super) bytes: u64,
    is_bulky: bool,
    used_at: u64,
    /// Lower is sooner. It counts until that moment, unless it is given again.
    turn: Option<(u64, Instant)>,
    /// A step that is under way will come to it, if that happens before this moment.
    imminent_until: Option<Instant>,
    /// How often it has had to leave while it was expected, since it was last used.
    displacements: u8,
}

/// What the disk has of a summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Backing {
    Unwritten,
    Writing,
    Written,
    Lost,
}

/// When memory is full, bulky summaries leave first until they have only this percentage of it.
const BULKY_SHARE: u64 = 25;
/// This percentage of memory is for reading ahead, even if that displaces what is due later. The
/// rest keeps what it has, so a pass that is longer than memory finds most of memory still useful.
const WINDOW_SHARE: u64 = 25;
/// What has been displaced comes back only up to this percentage, since the allowance wavers.
const FILLED_TO: u64 = 95;
/// The pipeline gives each turn again at every tick.
const TURN_LIFETIME: Duration = TICK.saturating_mul(4);
const IMMINENCE_LIFETIME: Duration = Duration::from_secs(5);
const UNEXPECTED: u64 = u64::MAX;

impl Ledger {
    pub(super) fn totals(&self) -> Totals {
        self.totals
    }

    pub(super) fn next_id(&mut self) -> SlotId {
        self.clock += 1;
        SlotId(self.clock)
    }

    /// With no `summary`, it is on the disk.
    pub(super) fn add(&mut self, slot: &Arc<Slot>, summary: Option<Arc<Summary>>) {
        let entry = Entry {
            slot: Arc::downgrade(slot),
            backing: if summary.is_some() { Backing::Unwritten } else { Backing::Written },
            summary,
            is_being_read: false,
            bytes: slot.bytes,
            is_bulky: slot.is_bulky(),
            used_at: slot.id.0,
            turn: None,
            imminent_until: None,
            displacements: 0,
        };
        self.totals.count(&entry, u64::wrapping_add);
        self.entries.insert(slot.id, entry);
    }

    pub(super) fn remove(&mut self, id: SlotId) -> Option<Entry> {
        self.entries.remove(&id).inspect(|entry| self.totals.count(entry, u64::wrapping_sub))
    }

    pub(super) fn change<T>(&mut self, id: SlotId, change: impl FnOnce(&mut Entry) -> T) -> T {
        let entry = self.entries.get_mut(&id).expect("an entry lasts as long as its slot");
        self.totals.count(entry, u64::wrapping_sub);
        let result = change(entry);
        self.totals.count(entry, u64::wrapping_add);
        result
    }

    /// Notes that it is being used, and gives it if it is in memory.
    pub(super) fn touch(&mut self, id: SlotId) -> Option<Arc<Summary>> {
        self.clock += 1;
        let now = self.clock;
        self.change(id, |entry| {
            (entry.used_at, entry.imminent_until, entry.displacements) = (now, None, 0);
            entry.summary.clone()
        })
    }

    /// Of those in memory that `may_leave`, the one that will be missed least.
    pub(super) fn next_to_leave(
        &self,
        allowance_bytes: u64,
        may_leave: impl Fn(&Entry) -> bool,
    ) -> Option<SlotId> {
        let now = Instant::now();
        let is_crowded = self.totals.bulky > allowance_bytes / 100 * BULKY_SHARE;
        let residents = self.entries.iter().filter(|(_, one)| one.summary.is_some());
        let worth = |(_, entry): &(&SlotId, &Entry)| {
            (!(is_crowded && entry.is_bulky), Reverse(entry.turn_at(now)), entry.used_at)
        };
        residents.filter(|(_, entry)| may_leave(entry)).min_by_key(worth).map(|(&id, _)| id)
    }

    /// The summary on the disk that is due first, and whether it is worth reading now.
    pub(super) fn next_to_read(&self, allowance_bytes: u64) -> Option<(SlotId, bool)> {
        let now = Instant::now();
        let is_absent = |entry: &Entry| !entry.takes_memory() && entry.backing == Backing::Written;
        let free_bytes = (allowance_bytes / 100 * FILLED_TO).saturating_sub(self.totals.foreseen());
        // One that has left twice unused displaces no other, so that this cannot thrash.
        let may_return = |entry: &Entry| entry.displacements < 2 || entry.bytes <= free_bytes;
        let absent = self.entries.iter().filter(|(_, one)| is_absent(one) && may_return(one));
        let (&id, first) = absent.min_by_key(|(_, entry)| entry.turn_at(now))?;
        let turn = Some(first.turn_at(now)).filter(|&turn| turn != UNEXPECTED)?;

        let slim_bytes = self.totals.resident - self.totals.bulky;
        let out_of_reach = slim_bytes.min(allowance_bytes / 100 * (100 - BULKY_SHARE));
        let room_bytes = allowance_bytes - if first.is_bulky { out_of_reach } else { 0 };
        let bytes_due_by = |last: u64| {
            let present = self.entries.values().filter(|entry| entry.takes_memory());
            let alike = present.filter(|entry| entry.is_bulky == first.is_bulky);
            let due = alike.filter(|entry| entry.turn_at(now) <= last);
            first.bytes + due.map(|entry| entry.bytes).sum::<u64>()
        };
        let fits = first.bytes <= free_bytes
            || bytes_due_by(turn) <= room_bytes / 100 * WINDOW_SHARE
            || first.displacements == 0 && bytes_due_by(UNEXPECTED - 1) <= room_bytes;
        Some((id, fits))
    }
}

impl Entry {
    /// Says whether this is news of a summary that has to be read.
    pub(super) fn expect(&mut self, turn: u64) -> bool {
        let now = Instant::now();
        let is_news = self.turn_at(now) == UNEXPECTED;
        if is_news {
            self.displacements = 0;
        }
        self.turn = Some((turn.saturating_add(1).min(UNEXPECTED - 1), now + TURN_LIFETIME));
        is_news && !self.takes_memory()
    }

    /// Says whether it has to be read.
    pub(super) fn expect_at_once(&mut self) -> bool {
        self.imminent_until = Some(Instant::now() + IMMINENCE_LIFETIME);
        self.displacements = self.displacements.min(1);
        !self.takes_memory()
    }

    /// Freeing a summary takes time, so the caller does it, without the lock.
    pub(super) fn leave(&mut self) -> Option<Arc<Summary>> {
        let is_expected = self.turn_at(Instant::now()) != UNEXPECTED;
        self.displacements = self.displacements.saturating_add(u8::from(is_expected));
        self.summary.take()
    }

    fn takes_memory(&self) -> bool {
        self.summary.is_some() || self.is_being_read
    }

    fn turn_at(&self, now: Instant) -> u64 {
        match self.turn {
            _ if self.imminent_until.is_some_and(|until| now < until) => 0,
            Some((turn, until)) if now < until => turn,
            _ => UNEXPECTED,
        }
    }
}

impl Totals {
    /// What will be resident once the reads and writes under way are done, if the written leave.
    pub(super) fn foreseen(self) -> u64 {
        self.resident + self.being_read - self.being_written
    }

    fn count(&mut self, entry: &Entry, apply: fn(u64, u64) -> u64) {
        let is_resident = entry.summary.is_some();
        for (total, counts) in [
            (&mut self.resident, is_resident),
            (&mut self.unwritten, is_resident && entry.backing == Backing::Unwritten),
            (&mut self.bulky, is_resident && entry.is_bulky),
            (&mut self.being_read, !is_resident && entry.is_being_read),
            (&mut self.being_written, is_resident && entry.backing == Backing::Writing),
        ] {
            *total = apply(*total, if counts { entry.bytes } else { 0 });
        }
    }
}
