//! Sets by number.

use std::{
    hash::{Hash, Hasher},
    ops::Index,
};

use rustc_hash::FxHasher;

use crate::id_set::{FEW_LEAVES, IdSet};

/// A number that stands for a set. Copying one touches nothing that another thread shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Label(pub(crate) u32);

/// Equal sets usually get one label, which lets a sweep skip their union. Nothing relies on that.
#[derive(Debug)]
pub(crate) struct SetTable {
    /// Only the first is empty.
    sets: Vec<IdSet>,
    /// The labels of recent sets, placed by [`hash`].
    recent: Vec<Label>,
}

const SLOTS_PER_SET: usize = 8;
/// Few enough to stay in the processor's cache.
const SLOTS_MAX: usize = 1 << 16;

impl Label {
    /// The empty set.
    pub(crate) const NONE: Label = Label(0);

    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

impl SetTable {
    /// `sets` start with the empty one.
    pub(crate) fn new(sets: Vec<IdSet>) -> SetTable {
        assert_eq!(sets[0], IdSet::Empty);
        let mut table = SetTable { sets, recent: Vec::new() };
        table.index_recent();
        table
    }

    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.sets.len()
    }

    pub(crate) fn into_sets(self) -> Vec<IdSet> {
        self.sets
    }

    /// `hash` is the set's [`hash`].
    #[inline]
    pub(crate) fn find(&self, set: &IdSet, hash: usize) -> Option<Label> {
        let label = self.recent[hash & (self.recent.len() - 1)];
        let known = &self[label];
        let is_small = set.leaves() <= FEW_LEAVES;
        (known.identity() == set.identity() || is_small && known == set).then_some(label)
    }

    /// The label that an equal set has, or else a new one.
    pub(crate) fn intern(&mut self, set: IdSet, hash: usize) -> Label {
        if let Some(label) = self.find(&set, hash) {
            return label;
        }
        let (label, slots) = (self.push(set), self.recent.len());
        self.recent[hash & (slots - 1)] = label;
        if slots < SLOTS_MAX.min(self.len() * SLOTS_PER_SET / 2) {
            self.index_recent();
        }
        label
    }

    /// For a set that is known to be new.
    #[inline]
    pub(crate) fn push(&mut self, set: IdSet) -> Label {
        self.sets.push(set);
        Label(self.sets.len() as u32 - 1)
    }

    fn index_recent(&mut self) {
        let slots = SLOTS_MAX.min((self.len() * SLOTS_PER_SET).next_power_of_two());
        self.recent = vec![Label::NONE; slots];
        for index in self.len().saturating_sub(slots / SLOTS_PER_SET)..self.len() {
            self.recent[hash(&self.sets[index]) & (slots - 1)] = Label(index as u32);
        }
    }
}

impl Default for SetTable {
    fn default() -> SetTable {
        SetTable::new(vec![IdSet::Empty])
    }
}

impl Index<Label> for SetTable {
    type Output = IdSet;

    #[inline]
    fn index(&self, label: Label) -> &IdSet {
        &self.sets[label.index()]
    }
}

/// Of the members of a small set, and of the size and the last leaf of a large one. No address goes
/// into it, so that a simulation packs the same bytes every time.
pub(crate) fn hash(set: &IdSet) -> usize {
    fn feed(set: &IdSet, hasher: &mut FxHasher) {
        match set {
            IdSet::Bitmap { start, words } => (start, words).hash(hasher),
            IdSet::Branch { halves, .. } if set.leaves() <= FEW_LEAVES => {
                halves.iter().for_each(|half| feed(half, hasher));
            }
            IdSet::Branch { leaves, halves, .. } => {
                let mut last = &halves[1];
                while let IdSet::Branch { halves, .. } = last {
                    last = &halves[1];
                }
                leaves.hash(hasher);
                feed(last, hasher);
            }
            _ => set.identity().hash(hasher),
        }
    }
    let mut hasher = FxHasher::default();
    feed(set, &mut hasher);
    hasher.finish() as usize
}
