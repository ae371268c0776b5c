//! The labels that one sweep makes, on top of those of a frontier.
//!
//! Most edges only copy a label, and most unions repeat a recent one or add nothing. Those cost no
//! more than a comparison or two. Any other union is *deferred*: it gets a label that only names its
//! operands. After the sweep, [`Labels::settle`] builds the sets that are wanted. A sum over a
//! million records defers a million unions, and its one set is built in one go.
//!
//! While a sweep has few sets and they are small, as in a narrow query, unions are built at once
//! instead. Then equal sets keep one label however they were made.

use crate::{
    id_set::{FEW_LEAVES, IdSet},
    set_table::{Label, SetTable, hash},
    union_cache::UnionCache,
};

/// Labels number the sets of `base`, then those of `own`, and from [`FIRST_DEFERRED`] on the unions.
#[derive(Debug)]
pub(crate) struct Labels<'a> {
    base: &'a SetTable,
    own: SetTable,
    /// The operands of each deferred union.
    deferred: Vec<[Label; 2]>,
    /// Two labels and their union, placed by a hash of the two.
    recent: Box<[[Label; 3]; RECENT_UNIONS]>,
    /// See [`Labels::expect_broadcast`]. The list has labels that it includes, once one was needed.
    broadcast: Label,
    in_broadcast: Vec<Label>,
    cache: UnionCache,
}

/// The sets that a sweep has added to its frontier's, by label from `first` on.
#[derive(Debug)]
pub(crate) struct NewSets {
    pub(crate) first: Label,
    pub(crate) sets: Vec<IdSet>,
}

/// How one deferred union is settled. Unions go by their index plus one here, and 0 is none.
///
/// Most are never built, but are walked through by their *owners*, the nearest later unions that
/// are built. If every step of a chain had many owners, walking would be quadratic. So a union with
/// more owners than there is room for here is built too, and shares most of the one before.
#[derive(Clone, Copy, Default)]
struct Plan {
    /// For a union that is built: [`BUILT`], and then its place among the built sets.
    owners: [u32; 2],
    /// Once this one is built, the union's own set can be dropped.
    last_owner: u32,
    last_walker: u32,
}

const FIRST_DEFERRED: u32 = 1 << 31;
const BUILT: u32 = u32::MAX;
/// In place of the last owner of a union that the caller wants.
const WANTED: u32 = u32::MAX;
/// Few enough to stay in the nearest cache.
const RECENT_UNIONS: usize = 2048;
/// How many of the labels that a broadcast one was gathered from are looked at.
const GATHERED_MAX: usize = 64;
/// Up to this many sets, small unions are built at once.
const FEW_SETS: usize = 4096;

impl<'a> Labels<'a> {
    pub(crate) fn new(base: &'a SetTable) -> Labels<'a> {
        let (own, deferred, cache, broadcast, in_broadcast) = Default::default();
        Labels {
            base,
            own,
            deferred,
            broadcast,
            in_broadcast,
            recent: Box::new([[Label::NONE; 3]; RECENT_UNIONS]),
            cache,
        }
    }

    /// The label must be settled.
    #[inline]
    pub(crate) fn set(&self, label: Label) -> &IdSet {
        set_in([self.base, &self.own], label)
    }

    #[inline]
    pub(crate) fn is_deferred(label: Label) -> bool {
        deferral(label).is_some()
    }

    pub(crate) fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// All settled labels are below this.
    pub(crate) fn count(&self) -> usize {
        self.base.len() + self.own.len()
    }

    /// For a set that is known to be new.
    #[inline]
    pub(crate) fn push(&mut self, set: IdSet) -> Label {
        Label(self.base.len() as u32 + self.own.push(set).0)
    }

    pub(crate) fn into_new_sets(self) -> NewSets {
        assert!(self.count() < FIRST_DEFERRED as usize);
        NewSets { first: Label(self.base.len() as u32), sets: self.own.into_sets() }
    }

    /// Tells that `label` is about to be added to many vertices.
    ///
    /// Numeric code often reduces a vector to one value, and then mixes that back into every element.
    /// The elements end with equal sets, which only a long look into the value's operands can show.
    #[inline]
    pub(crate) fn expect_broadcast(&mut self, label: Label) {
        if self.broadcast != label {
            self.broadcast = label;
            self.in_broadcast.clear();
        }
    }

    /// `held` is the label that a vertex has gathered so far.
    #[inline(always)]
    pub(crate) fn union(&mut self, held: Label, added: Label) -> Label {
        let (older, newer) = (held.min(added), held.max(added));
        if older == newer || older == Label::NONE {
            return newer;
        }
        let key =
            (u64::from(older.0) << 32 | u64::from(newer.0)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let place = (key >> (64 - RECENT_UNIONS.ilog2())) as usize;
        let [first, second, union] = self.recent[place];
        if (first, second) == (older, newer) {
            return union;
        }
        let union = self.new_union(held, added);
        self.recent[place] = [older, newer, union];
        union
    }

    /// Builds the sets of the labels of `items`, and gives each item a label that has one. No
    /// other deferred label may be used afterwards.
    pub(crate) fn settle<T>(&mut self, items: &mut [T], label_of: impl Fn(&mut T) -> &mut Label) {
        let mut plans = vec![Plan::default(); self.deferred.len()];
        let mut wanted = items.iter_mut().filter_map(|item| deferral(*label_of(item))).peekable();
        if wanted.peek().is_none() {
            return;
        }
        wanted.for_each(|index| {
            plans[index] = Plan { owners: [BUILT, 0], last_owner: WANTED, last_walker: 0 }
        });
        self.find_owners(&mut plans);
        let built = self.build(&mut plans);
        for label in items.iter_mut().map(label_of) {
            if let Some(index) = deferral(*label) {
                *label = built[plans[index].owners[1] as usize].1;
            }
        }
        (self.deferred, self.broadcast) = Default::default();
        self.recent.fill([Label::NONE; 3]);
    }

    #[inline(never)]
    fn new_union(&mut self, held: Label, added: Label) -> Label {
        let (older, newer) = (held.min(added), held.max(added));
        if let Some(operands) = self.operands(newer) {
            let has_older = |label| {
                label == older || self.operands(label).is_some_and(|own| own.contains(&older))
            };
            if operands.into_iter().any(has_older) {
                return newer;
            } else if added == self.broadcast && self.is_in_broadcast(held) {
                return added;
            }
        } else if self.count() < FEW_SETS {
            let [a, b] = [older, newer].map(|label| set_in([self.base, &self.own], label));
            if a.leaves().max(b.leaves()) <= FEW_LEAVES {
                let set = self.cache.union(a, b);
                let same = [older, newer]
                    .into_iter()
                    .find(|&one| self.set(one).identity() == set.identity());
                return same.unwrap_or_else(|| self.intern(set));
            }
        }
        self.deferred.push([held, added]);
        Label(FIRST_DEFERRED + self.deferred.len() as u32 - 1)
    }

    fn is_in_broadcast(&mut self, label: Label) -> bool {
        if self.in_broadcast.is_empty() {
            let mut gathered = self.broadcast;
            for _ in 0..GATHERED_MAX {
                let Some(operands) = self.operands(gathered) else { break };
                self.in_broadcast.extend(operands);
                gathered = operands[0];
            }
        }
        let is_listed = |label: Label| self.in_broadcast.contains(&label);
        is_listed(label) || self.operands(label).is_some_and(|own| own.into_iter().all(is_listed))
    }

    #[inline]
    fn operands(&self, label: Label) -> Option<[Label; 2]> {
        deferral(label).map(|index| self.deferred[index])
    }

    fn intern(&mut self, set: IdSet) -> Label {
        let hash = hash(&set);
        let known = self.base.find(&set, hash);
        known.unwrap_or_else(|| Label(self.base.len() as u32 + self.own.intern(set, hash).0))
    }

    fn find_owners(&self, plans: &mut [Plan]) {
        for (index, operands) in self.deferred.iter().enumerate().rev() {
            let owners = match plans[index].owners {
                [0, _] => continue,
                [BUILT, _] => [index as u32 + 1, 0],
                owners => owners,
            };
            for operand in operands.iter().copied().filter_map(deferral) {
                let plan = &mut plans[operand];
                for owner in owners.into_iter().filter(|&owner| owner != 0) {
                    plan.last_owner = plan.last_owner.max(owner);
                    plan.owners = match plan.owners {
                        [0, _] => [owner, 0],
                        same if same.contains(&owner) => same,
                        [first, 0] if first != BUILT => [first, owner],
                        _ => [BUILT, 0],
                    };
                }
            }
        }
    }

    /// Returns the built sets. Each has a label if it is wanted, or is known to have one.
    fn build(&mut self, plans: &mut [Plan]) -> Vec<(IdSet, Label)> {
        let mut built: Vec<(IdSet, Label)> = Vec::new();
        let (mut pending, mut parts, mut spent) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..plans.len() {
            if plans[index].owners[0] != BUILT {
                continue;
            }
            // Among the parts, a deferred label stands for a place among the built sets.
            let walker = index as u32 + 1;
            pending.extend(self.deferred[index]);
            while let Some(label) = pending.pop() {
                let Some(operand) = deferral(label) else {
                    parts.push(label);
                    continue;
                };
                let plan = &mut plans[operand];
                if std::mem::replace(&mut plan.last_walker, walker) == walker {
                    continue;
                }
                match plan.owners {
                    [BUILT, place] => {
                        parts.push(Label(FIRST_DEFERRED + place));
                        spent.extend((plan.last_owner == walker).then_some(place as usize));
                    }
                    _ => pending.extend(self.deferred[operand]),
                }
            }
            parts.sort_unstable();
            parts.dedup();

            let part = |&label: &Label| match deferral(label) {
                Some(place) => (&built[place].0, built[place].1),
                None => (set_in([self.base, &self.own], label), label),
            };
            let set = self.cache.union_of_all(parts.iter().map(|label| part(label).0));
            let same = parts.iter().map(part).find(|(own, _)| own.identity() == set.identity());
            let mut label = same.map_or(Label::NONE, |(_, label)| label);
            if label == Label::NONE && plans[index].last_owner == WANTED {
                label = self.intern(set.clone());
            }
            plans[index].owners[1] = built.len() as u32;
            built.push((set, label));
            parts.clear();
            spent.drain(..).for_each(|place| built[place].0 = IdSet::Empty);
        }
        built
    }
}

#[inline]
fn set_in([base, own]: [&SetTable; 2], label: Label) -> &IdSet {
    match label.0.checked_sub(base.len() as u32) {
        Some(number) => &own[Label(number)],
        None => &base[label],
    }
}

/// The index of a deferred union.
#[inline]
fn deferral(label: Label) -> Option<usize> {
    label.0.checked_sub(FIRST_DEFERRED).map(|index| index as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use contrail_query::Range;
    use proptest::prelude::*;

    use super::*;

    /// A set with one member in each of `leaves` leaves.
    fn scattered(first: u64, leaves: u64) -> IdSet {
        let ids = (0..leaves).map(|leaf| IdSet::from_range(Range::only(first + leaf * 1100)));
        UnionCache::default().union_of_all(ids.collect::<Vec<_>>().iter())
    }

    proptest! {
        #[test]
        fn labels_match_plain_sets_whichever_are_wanted(
            starts in prop::collection::vec((0..90_000_u64, prop_oneof![1..4_u64, 10..30_u64]), 2..12),
            unions in prop::collection::vec((any::<usize>(), 0..6_usize), 0..300),
            one_in in 1..40_usize,
        ) {
            let sets: Vec<IdSet> = starts.iter().map(|&(first, leaves)| scattered(first, leaves)).collect();
            let (old, new) = sets.split_at(sets.len() / 2);
            let base = SetTable::new([&[IdSet::Empty], old].concat());
            let mut labels = Labels::new(&base);
            let numbers: Vec<Label> = new.iter().map(|set| labels.push(set.clone())).collect();
            let numbers = (1..base.len() as u32).map(Label).chain(numbers);
            let mut held: Vec<(Label, BTreeSet<u64>)> = numbers.zip(sets.iter().map(IdSet::members)).collect();
            for (any, back) in unions {
                let (a, b) = (&held[any % held.len()], &held[held.len() - 1 - back % held.len()]);
                held.push((labels.union(a.0, b.0), &a.1 | &b.1));
            }
            let mut wanted: Vec<_> = held.into_iter().rev().step_by(one_in).collect();
            labels.settle(&mut wanted, |item| &mut item.0);
            for (label, model) in wanted {
                prop_assert_eq!(labels.set(label).members(), model);
            }
        }
    }

    #[test]
    fn a_chain_is_built_only_where_it_is_wanted_and_is_walked_at_most_twice() {
        let base = SetTable::default();
        let mut labels = Labels::new(&base);
        let mut sum = labels.push(scattered(0, 40));
        let mut totals = [1, 2, 3].map(|first| labels.push(scattered(first, 40)));
        for step in 0..3000 {
            let term = labels.push(IdSet::from_range(Range::only(step * 100 + 7)));
            sum = labels.union(sum, term);
            totals = totals.map(|total| labels.union(total, sum));
        }
        let count_built = |wanted: &[Label]| {
            let mut plans = vec![Plan::default(); labels.deferred.len()];
            wanted.iter().for_each(|&label| plans[deferral(label).unwrap()].owners[0] = BUILT);
            labels.find_owners(&mut plans);
            plans.iter().filter(|plan| plan.owners[0] == BUILT).count()
        };
        assert_eq!(count_built(&totals[..2]), 2);
        assert!(count_built(&totals) > 3000);
    }
}
