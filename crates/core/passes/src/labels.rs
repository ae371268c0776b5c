//! The sets that one sweep handles, by number.
//!
//! Most edges only copy a label, and a narrow query asks for the same few unions millions of times.
//! With numbers, a copy touches nothing that another thread shares, and a repeated union is one
//! look-up that gives the same label again, so that equal sets stay recognisable.
//!
//! A union of large sets is put off until the set is asked for. A sum over a million records makes
//! a million of them, of which only the last is wanted, and that one is best built in one go.

use crate::{
    Interrupted,
    id_set::{FEW_LEAVES, IdSet, Uniter},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Label(pub(crate) u32);

/// A label is freed with its last holder, because a wide query makes far more than it keeps.
#[derive(Debug)]
pub(crate) struct Labels {
    /// Empty for a union that has been put off.
    sets: Vec<IdSet>,
    holders: Vec<u32>,
    deferrals: Vec<Deferral>,
    free: Vec<Label>,
    /// Two labels and their union, placed by a hash of the two. Each entry holds all three.
    recent: Box<[[Label; 3]; RECENT_UNIONS]>,
    walks: u32,
    met_since_poll: usize,
    uniter: Uniter,
}

#[derive(Clone, Copy, Debug, Default)]
struct Deferral {
    /// Those of a union that has been put off. It holds them.
    operands: Option<[Label; 2]>,
    /// The last walk that met this label, and how many have passed through it.
    last_walk: u32,
    walks: u8,
}

/// Few enough to stay in the nearest cache, and to keep little garbage alive.
const RECENT_UNIONS: usize = 1024;
/// Labels met between two looks at whether to stop.
const LABELS_PER_POLL: usize = 4096;
/// If every step of a long chain is wanted, walking it each time would be quadratic. So a union
/// that this many walks have passed through is made after all.
const MOST_WALKS: u8 = 3;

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
            deferrals: vec![Deferral::default()],
            free: Vec::new(),
            recent: Box::new([[Label::NONE; 3]; RECENT_UNIONS]),
            walks: 0,
            met_since_poll: 0,
            uniter: Uniter::default(),
        }
    }

    /// Makes the set of a label. It is best asked for the oldest first.
    #[inline]
    pub(crate) fn settle(
        &mut self,
        label: Label,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<&IdSet, Interrupted> {
        if self.operands(label).is_some() {
            self.met_since_poll += self.make_in_one_go(label);
            if self.met_since_poll > LABELS_PER_POLL {
                self.met_since_poll = 0;
                if should_stop() {
                    return Err(Interrupted);
                }
            }
        }
        Ok(&self.sets[label.index()])
    }

    /// Indexed by label. Only the sets of settled labels are right.
    pub(crate) fn sets(&self) -> &[IdSet] {
        &self.sets
    }

    /// The caller holds the new label.
    pub(crate) fn insert(&mut self, set: IdSet) -> Label {
        let label = self.free.pop().unwrap_or_else(|| {
            self.sets.push(IdSet::Empty);
            self.holders.push(0);
            self.deferrals.push(Deferral::default());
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
        if self.loses_last_holder(label) {
            self.free_from(label);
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

    #[inline]
    fn loses_last_holder(&mut self, label: Label) -> bool {
        if label == Label::NONE {
            return false;
        }
        self.holders[label.index()] -= 1;
        self.holders[label.index()] == 0
    }

    /// The end of the free list serves as a queue, since a chain is too long for recursion.
    fn free_from(&mut self, label: Label) {
        let mut next = self.free.len();
        self.free.push(label);
        while let Some(&label) = self.free.get(next) {
            next += 1;
            self.sets[label.index()] = IdSet::Empty;
            let operands = std::mem::take(&mut self.deferrals[label.index()]).operands;
            for operand in operands.into_iter().flatten() {
                if self.loses_last_holder(operand) {
                    self.free.push(operand);
                }
            }
        }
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
        let entry = [self.hold(a), self.hold(b), self.new_union(a, b)];
        for evicted in std::mem::replace(&mut self.recent[place], entry) {
            self.release(evicted);
        }
        entry[2]
    }

    /// The caller holds the result.
    fn new_union(&mut self, a: Label, b: Label) -> Label {
        let is_large = |label: Label| {
            self.operands(label).is_some() || self.sets[label.index()].leaves() > FEW_LEAVES
        };
        if is_large(a) || is_large(b) {
            let union = self.insert(IdSet::Empty);
            self.deferrals[union.index()].operands = Some([self.hold(a), self.hold(b)]);
            return union;
        }
        let set = self.uniter.union(&self.sets[a.index()], &self.sets[b.index()]);
        let is_same = |label: &Label| self.sets[label.index()].identity() == set.identity();
        match [a, b].into_iter().find(is_same) {
            Some(operand) => self.hold(operand),
            None => self.insert(set),
        }
    }

    fn operands(&self, label: Label) -> Option<[Label; 2]> {
        self.deferrals[label.index()].operands
    }

    /// Walks down to the sets that exist, and unites them all. Returns how many labels it met.
    fn make_in_one_go(&mut self, union: Label) -> usize {
        self.walks += 1;
        let (mut pending, mut parts, mut met) = (vec![union], Vec::new(), 0);
        while let Some(label) = pending.pop() {
            let deferral = &mut self.deferrals[label.index()];
            if std::mem::replace(&mut deferral.last_walk, self.walks) == self.walks {
                continue;
            }
            met += 1;
            match deferral.operands {
                Some(operands) if deferral.walks < MOST_WALKS => {
                    deferral.walks += 1;
                    pending.extend(operands);
                }
                _ => parts.push(label),
            }
        }
        // Making a union lets go of its operands, so the parts need a holder meanwhile.
        parts.iter().for_each(|&part| _ = self.hold(part));
        parts.iter().for_each(|&part| self.make_step_by_step(part));
        let sets: Vec<&IdSet> = parts.iter().map(|part| &self.sets[part.index()]).collect();
        let set = self.uniter.union_of_all(&sets);
        self.complete(union, set);
        parts.into_iter().for_each(|part| self.release(part));
        met
    }

    /// Makes the set of every union below this one too, each sharing most of the one before.
    fn make_step_by_step(&mut self, union: Label) {
        let (mut label, mut above) = (Some(union), Vec::new());
        while let Some((current, [a, b])) = label.and_then(|one| Some((one, self.operands(one)?))) {
            label = [a, b].into_iter().find(|&operand| self.operands(operand).is_some());
            if label.is_some() {
                above.push(current);
                continue;
            }
            let set = self.uniter.union(&self.sets[a.index()], &self.sets[b.index()]);
            self.complete(current, set);
            label = above.pop();
        }
    }

    fn complete(&mut self, union: Label, set: IdSet) {
        self.sets[union.index()] = set;
        for operand in self.deferrals[union.index()].operands.take().into_iter().flatten() {
            self.release(operand);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use contrail_query::Range;
    use proptest::prelude::*;

    use super::*;

    fn members(labels: &mut Labels, label: Label) -> BTreeSet<u64> {
        let mut runs = Vec::new();
        labels.settle(label, &|| false).unwrap().runs(0, usize::MAX, &mut runs);
        runs.iter().flat_map(|run| run.first..=run.last).collect()
    }

    /// Holds a set with one member in each of `leaves` leaves.
    fn scattered(labels: &mut Labels, first: u64, leaves: u64) -> (Label, BTreeSet<u64>) {
        let model: BTreeSet<u64> = (0..leaves).map(|leaf| first + leaf * 70).collect();
        let sets: Vec<IdSet> = model.iter().map(|&id| IdSet::from_range(Range::only(id))).collect();
        (labels.insert(Uniter::default().union_of_all(&sets.iter().collect::<Vec<_>>())), model)
    }

    proptest! {
        #[test]
        fn labels_match_plain_sets_however_late_they_are_made(
            starts in prop::collection::vec((0..9000_u64, prop_oneof![1..4_u64, 20..50_u64]), 2..12),
            steps in prop::collection::vec((0..8_u8, any::<[usize; 2]>()), 0..300),
        ) {
            let mut labels = Labels::new();
            let mut held: Vec<_> =
                starts.iter().map(|&(first, leaves)| scattered(&mut labels, first, leaves)).collect();
            for (action, picks) in steps {
                let [one, other] = picks.map(|pick| pick % held.len());
                let (mut label, model) = held[one].clone();
                match action {
                    0 => prop_assert_eq!(members(&mut labels, label), model),
                    1 | 2 if held.len() > 2 => labels.release(held.swap_remove(one).0),
                    _ => {
                        labels.hold(label);
                        labels.absorb(&mut label, held[other].0);
                        held.push((label, &model | &held[other].1));
                    }
                }
            }
            for (label, model) in held.into_iter().rev() {
                prop_assert_eq!(members(&mut labels, label), model);
            }
        }
    }

    #[test]
    fn asking_for_every_step_of_a_chain_from_its_end_is_not_quadratic() {
        const STEPS: u64 = 3000;
        let mut labels = Labels::new();
        let mut sum = scattered(&mut labels, 0, 40).0;
        let step = |step: u64| {
            let term = labels.insert(IdSet::from_range(Range::only(step * 100)));
            labels.absorb(&mut sum, term);
            labels.hold(sum)
        };
        let sums: Vec<Label> = (0..STEPS).map(step).collect();
        let met: usize = sums.iter().rev().map(|&sum| labels.make_in_one_go(sum)).sum();
        assert!(met < 10 * STEPS as usize, "{met} labels met");
    }
}
