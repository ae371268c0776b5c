//! The sets that one sweep handles, by number.
//!
//! Most edges only copy a label, and a narrow query asks for the same few unions millions of times.
//! With numbers, a copy touches nothing that another thread shares, and a repeated union is one
//! look-up that gives the same label again, so that equal sets stay recognisable.

use crate::id_set::{IdSet, Uniter};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Label(pub(crate) u32);

/// A set is freed with its last holder, because a wide query makes far more than it keeps.
#[derive(Debug)]
pub(crate) struct Labels {
    sets: Vec<IdSet>,
    holders: Vec<u32>,
    free: Vec<Label>,
    /// Two labels and their union, placed by a hash of the two. Each entry holds all three.
    recent: Box<[[Label; 3]; RECENT_UNIONS]>,
    uniter: Uniter,
}

/// Few enough to stay in the nearest cache, and to keep little garbage alive.
const RECENT_UNIONS: usize = 1024;

impl Label {
    /// The empty set, which needs no holder.
    pub(crate) const NONE: Label = Label(0);

    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

impl Labels {
    pub(crate) fn new() -> Labels {
        Labels {
            sets: vec![IdSet::Empty],
            holders: vec![0],
            free: Vec::new(),
            recent: Box::new([[Label::NONE; 3]; RECENT_UNIONS]),
            uniter: Uniter::default(),
        }
    }

    /// Indexed by label.
    pub(crate) fn sets(&self) -> &[IdSet] {
        &self.sets
    }

    /// The caller holds the new label.
    pub(crate) fn insert(&mut self, set: IdSet) -> Label {
        let label = self.free.pop().unwrap_or_else(|| {
            self.sets.push(IdSet::Empty);
            self.holders.push(0);
            Label(self.sets.len() as u32 - 1)
        });
        self.sets[label.index()] = set;
        self.hold(label)
    }

    #[inline]
    pub(crate) fn hold(&mut self, label: Label) -> Label {
        self.holders[label.index()] += 1;
        label
    }

    #[inline]
    pub(crate) fn release(&mut self, label: Label) {
        if label == Label::NONE {
            return;
        }
        self.holders[label.index()] -= 1;
        if self.holders[label.index()] == 0 {
            self.sets[label.index()] = IdSet::Empty;
            self.free.push(label);
        }
    }

    /// Makes `held` its union with `other`.
    #[inline]
    pub(crate) fn absorb(&mut self, held: &mut Label, other: Label) {
        if *held == other {
            return;
        }
        let union = if *held == Label::NONE { other } else { self.union(*held, other) };
        let before = std::mem::replace(held, self.hold(union));
        self.release(before);
    }

    /// The result is held only by `recent`.
    fn union(&mut self, a: Label, b: Label) -> Label {
        let (a, b) = (a.min(b), a.max(b));
        let hash = (u64::from(a.0) << 32 | u64::from(b.0)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let place = (hash >> (64 - RECENT_UNIONS.ilog2())) as usize;
        if let [first, second, union] = self.recent[place]
            && (first, second) == (a, b)
        {
            return union;
        }
        let set = self.uniter.union(&self.sets[a.index()], &self.sets[b.index()]);
        let is_same = |label: &Label| self.sets[label.index()].identity() == set.identity();
        let union = match [a, b].into_iter().find(is_same) {
            Some(operand) => self.hold(operand),
            None => self.insert(set),
        };
        let entry = [self.hold(a), self.hold(b), union];
        for evicted in std::mem::replace(&mut self.recent[place], entry) {
            self.release(evicted);
        }
        union
    }
}
