//! Names, and the stretches of places that hold them.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use contrail_summary::prefetch;

use crate::{
    keys::{LISTS, Run},
    records::Head,
};

/// A short run of keys in one word. It stands for the union of their sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Name(u64);

const LEN_BITS: u32 = 14;
/// A reader visits each node of a run, so a longer run in a name, which every user repeats, would
/// make a wide stencil cost its width at every edge.
const MOST_NODES_IN_NAME: u64 = 2;

impl Name {
    pub(super) const CLEAN: Name = Name(0);
    pub(super) const MOST_KEYS: u64 = (1 << LEN_BITS) - 1;

    #[inline]
    pub(super) fn of(run: Run) -> Name {
        debug_assert!((1..=Name::MOST_KEYS).contains(&run.len()));
        Name(run.start << LEN_BITS | run.len())
    }

    /// The name for a run of the graph's keys, unless it is better stored as a node.
    #[inline]
    pub(super) fn for_short(run: Run) -> Option<Name> {
        let most = if run.start < LISTS { Name::MOST_KEYS } else { MOST_NODES_IN_NAME };
        (run.len() <= most).then(|| Name::of(run))
    }

    #[inline]
    pub(super) fn single(key: u64) -> Name {
        Name(key << LEN_BITS | 1)
    }

    #[inline]
    pub(super) fn key(self) -> u64 {
        self.0 >> LEN_BITS
    }

    #[inline]
    pub(super) fn len(self) -> u64 {
        self.0 & Name::MOST_KEYS
    }

    #[inline]
    pub(super) fn run(self) -> Run {
        Run::at(self.key(), self.len())
    }

    #[inline]
    pub(super) fn plus(self, keys: u64) -> Name {
        Name(self.0 + (keys << LEN_BITS))
    }
}

/// Consecutive places that all hold one name, or that hold consecutive single keys. A place is a
/// location, a slot, or an offset among an epoch's outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Piece {
    pub(super) start: u32,
    /// Twice the length, and one more if the piece steps.
    shape: u32,
    /// What the first place holds.
    pub(super) name: Name,
}

impl Piece {
    #[inline]
    pub(super) fn new(places: Range<u32>, name: Name, steps: bool) -> Piece {
        let len = places.end - places.start;
        Piece { start: places.start, shape: len << 1 | u32::from(steps && len > 1), name }
    }

    /// The piece that [`Piece::head`] and the run of its name were made from.
    #[inline]
    pub(super) fn of_record(head: Head, run: Run) -> Piece {
        Piece::new(head.start as u32..head.run().end as u32, Name::of(run), head.steps)
    }

    #[inline]
    pub(super) fn head(self) -> Head {
        Head { start: self.start.into(), len: self.len(), steps: self.steps() }
    }

    #[inline]
    pub(super) fn len(self) -> u32 {
        self.shape >> 1
    }

    #[inline]
    pub(super) fn end(self) -> u32 {
        self.start + self.len()
    }

    #[inline]
    pub(super) fn steps(self) -> bool {
        self.shape & 1 == 1
    }

    /// All the keys that its places hold.
    #[inline]
    pub(super) fn keys(self) -> Run {
        if self.steps() { Run::at(self.name.key(), self.len().into()) } else { self.name.run() }
    }

    /// The part within `places`, which it overlaps.
    #[inline]
    pub(super) fn within(self, places: &Range<u32>) -> Piece {
        let places = self.start.max(places.start)..self.end().min(places.end);
        let skipped = (places.start - self.start) * u32::from(self.steps());
        Piece::new(places, self.name.plus(skipped.into()), self.steps())
    }

    #[inline]
    pub(super) fn moved_to(self, start: u32) -> Piece {
        Piece { start, ..self }
    }

    /// Lengthens this piece if `next` goes on where and as it leaves off.
    #[inline]
    pub(super) fn absorb(&mut self, next: Piece) -> bool {
        let may_step = |piece: Piece| piece.steps() | (piece.len() == 1) & (piece.name.len() == 1);
        let repeats = (self.name == next.name) & !self.steps() & !next.steps();
        let steps = may_step(*self) & may_step(next) & (self.keys().end == next.name.key());
        let fits = (self.end() == next.start) & (repeats | steps);
        if fits {
            *self = Piece::new(self.start..next.end(), self.name, steps);
        }
        fits
    }

    /// Adds it to pieces in ascending order.
    #[inline]
    pub(super) fn append_to(self, pieces: &mut Vec<Piece>) {
        if !pieces.last_mut().is_some_and(|last| last.absorb(self)) {
            pieces.push(self);
        }
    }
}

/// What an epoch's slots hold, with a search that takes constant time.
pub(super) struct Slots<'a> {
    /// A clean slot is in none.
    pieces: &'a [Piece],
    /// For each 64 slots, a bit for each at which a piece starts, and how many start earlier.
    starts: Vec<(u64, u32)>,
}

impl<'a> Slots<'a> {
    pub(super) fn new(pieces: &'a [Piece]) -> Slots<'a> {
        let count = pieces.last().map_or(0, |last| last.end());
        let mut starts = vec![(0_u64, 0); count.div_ceil(u64::BITS) as usize];
        for piece in pieces {
            starts[(piece.start / u64::BITS) as usize].0 |= 1 << (piece.start % u64::BITS);
        }
        let mut so_far = 0;
        for (bits, before) in &mut starts {
            *before = so_far;
            so_far += bits.count_ones();
        }
        Slots { pieces, starts }
    }

    /// A hint that these slots will soon be looked up.
    #[inline]
    pub(super) fn prefetch(&self, slots: impl Iterator<Item = u32> + Clone) {
        slots.clone().for_each(|slot| prefetch(&self.starts, (slot / u64::BITS) as usize));
        slots.for_each(|slot| prefetch(self.pieces, (self.begun(slot) as usize).wrapping_sub(1)));
    }

    /// How many pieces start at or before `slot`.
    #[inline]
    fn begun(&self, slot: u32) -> u32 {
        self.starts
            .get((slot / u64::BITS) as usize)
            .map_or(self.pieces.len() as u32, |(bits, before)| {
                before + (bits << (u64::BITS - 1 - slot % u64::BITS)).count_ones()
            })
    }

    /// The parts of `slots` that are not clean.
    #[inline]
    pub(super) fn within(&self, slots: Range<u32>) -> Within<'a> {
        let begun = self.begun(slots.start);
        let has_ended = |last: u32| self.pieces[last as usize].end() <= slots.start;
        let first = begun.checked_sub(1).map_or(0, |last| last + u32::from(has_ended(last)));
        Within { pieces: &self.pieces[first as usize..], slots }
    }
}

pub(super) struct Within<'a> {
    pieces: &'a [Piece],
    slots: Range<u32>,
}

impl Iterator for Within<'_> {
    type Item = Piece;

    #[inline]
    fn next(&mut self) -> Option<Piece> {
        let piece = self.pieces.split_off_first().filter(|piece| piece.start < self.slots.end)?;
        Some(piece.within(&self.slots))
    }
}
